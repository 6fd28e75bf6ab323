package io.idgraph.testkit.clients;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.testkit.history.History;
import io.idgraph.testkit.history.Read;
import io.idgraph.testkit.history.Result;
import io.idgraph.testkit.history.Span;
import io.idgraph.testkit.history.Write;
import io.idgraph.testkit.http.Answers;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Json;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.http.Response;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Policy;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Makes one attempt at a call through a chosen node, and notes it in the tenant's history. An empty
 * answer means that the node was unavailable; one that the API does not allow is an exception.
 */
public final class RecordingClient {
    private record Attempt(Span span, Response response) {}

    private final Api api;
    private final String tenant;
    private final History history;
    private final int number;
    private final Duration timeout;
    private long newestPosition;

    public RecordingClient(Api api, String tenant, History history, int number, Duration timeout) {
        this.api = api;
        this.tenant = tenant;
        this.history = history;
        this.number = number;
        this.timeout = timeout;
    }

    /** The newest position in any answer to this client. */
    public long newestPosition() {
        return newestPosition;
    }

    public Optional<List<Result>> write(URI node, List<Event> events) throws IOException {
        Attempt attempt = attempt(node, Request.events(tenant, Json.events(events)));
        return attempt.response().isOk()
                ? Optional.of(noteSaved(attempt, events, Answers.results(attempt.response())))
                : noteFailed(attempt, events);
    }

    /** Sends the events in a collector's request. The answer is empty unless all were saved. */
    Optional<List<Result>> collect(URI node, List<Event> events) throws IOException {
        // A bystander's shard may be down, and the answer must come all the same.
        Attempt attempt =
                attempt(node, Bystanders.after(Json.events(tenant, events)).within(timeout.dividedBy(2)));
        if (!attempt.response().isOk()) {
            return noteFailed(attempt, events);
        }
        JsonNode results = attempt.response().json().required("results");
        if (results.size() != events.size() + Bystanders.COUNT) {
            throw new IOException("results and events differ in number: " + attempt.response());
        }
        List<Result> saved = new ArrayList<>();
        for (int i = 0; i < events.size(); i++) {
            JsonNode result = results.get(i);
            if (result.path("status").asText().equals("retry")) {
                history.add(Write.toRetry(
                        attempt.span(), events.get(i), result.path("reason").asText()));
            } else if (saved.size() == i) {
                saved.add(Answers.result(result));
            } else {
                throw new IOException("an event was saved after one to retry: " + attempt.response());
            }
        }
        noteSaved(attempt, events.subList(0, saved.size()), saved);
        return saved.size() == events.size() ? Optional.of(saved) : Optional.empty();
    }

    private List<Result> noteSaved(Attempt attempt, List<Event> events, List<Result> results) {
        history.add(Write.answered(attempt.span(), events, results));
        results.forEach(result -> newestPosition = Math.max(newestPosition, result.position()));
        return results;
    }

    private Optional<List<Result>> noteFailed(Attempt attempt, List<Event> events) {
        boolean overloaded = attempt.response().status() == Response.OVERLOADED;
        history.add(overloaded ? Write.overloaded(attempt.span(), events) : Write.unknown(attempt.span(), events));
        return Optional.empty();
    }

    /** The log will show whether and where the change took effect. */
    public void changePolicy(URI node, Policy policy, int partitions) throws IOException {
        attempt(node, Request.putTenant(tenant, policy, partitions));
    }

    public Optional<Read.Resolved> resolve(URI node, String identifier, boolean members, long atLeast)
            throws IOException {
        Request request = Request.resolve(tenant, identifier, members, atLeast);
        return read(node, request, atLeast, response -> Answers.resolvedOne(identifier, response));
    }

    public Optional<Read.Resolved> resolveAll(URI node, List<String> identifiers, boolean members, long atLeast)
            throws IOException {
        Request request = Request.resolveAll(tenant, identifiers, members, atLeast);
        return read(node, request, atLeast, response -> Answers.resolvedAll(identifiers, response));
    }

    public Optional<Read.ById> profile(URI node, String id, long atLeast) throws IOException {
        return read(node, Request.profile(tenant, id, true, atLeast), atLeast, response -> Answers.byId(id, response));
    }

    public Optional<Read.Explained> explain(URI node, String from, String to) throws IOException {
        return read(
                node,
                Request.explain(tenant, from, to),
                Read.LATEST,
                response -> Answers.explained(from, to, response));
    }

    public Optional<Read.Counts> counts(URI node) throws IOException {
        return read(node, Request.tenant(tenant), Read.LATEST, Answers::counts);
    }

    public Optional<Read.Export> export(URI node) throws IOException {
        return read(node, Request.export(tenant), Read.LATEST, Answers::export);
    }

    private <A extends Read.Answer> Optional<A> read(
            URI node, Request request, long atLeast, Function<Response, Answers.At<A>> parser) throws IOException {
        Attempt attempt = attempt(node, request);
        if (!attempt.response().isAnswer()) {
            return Optional.empty();
        }
        Answers.At<A> read = parser.apply(attempt.response());
        history.add(new Read(attempt.span(), atLeast, read.asOf(), read.answer()));
        newestPosition = Math.max(newestPosition, read.asOf());
        return Optional.of(read.answer());
    }

    private Attempt attempt(URI node, Request request) throws IOException {
        long start = System.nanoTime();
        Response response = api.send(node, request, timeout);
        if (!response.isAnswer() && !response.asksForRetry()) {
            throw new IOException(request + " on " + node + " was answered " + response);
        }
        return new Attempt(new Span(number, start, System.nanoTime()), response);
    }
}
