package io.idgraph.testkit.field;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.idgraph.testkit.field.FieldLoad.Shape;
import io.idgraph.testkit.field.Tally.Count;
import io.idgraph.testkit.field.Tally.Wait;
import io.idgraph.testkit.history.Promise;
import io.idgraph.testkit.http.AsyncApi;
import io.idgraph.testkit.http.Json;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.http.Response;
import io.idgraph.testkit.traffic.FieldTraffic;
import io.idgraph.testkit.traffic.FieldTraffic.Event;
import io.idgraph.testkit.traffic.Tenant;
import io.idgraph.testkit.traffic.Visit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;

/**
 * Sends the events, as collectors do that each take up to 50,000 a second and send every 50 ms. No window waits for an
 * earlier one, and what the cluster asks to have again goes in a request of its own.
 */
final class Collector {
    private static final int WINDOWS_PER_SECOND = 20;
    private static final int EVENTS_PER_SECOND_EACH = 50_000;
    private static final Duration RETRY_PAUSE = Duration.ofMillis(50);
    private static final Duration RETRY_PAUSE_MAX = Duration.ofSeconds(1);
    private static final Duration BETWEEN_FRESH_LOOKUPS = Duration.ofMillis(40);

    /** With this many seconds of events unanswered, new ones count as failed, which bounds the driver's memory. */
    private static final int BACKLOG_SECONDS_MAX = 5;

    private record Result(long position, String status, String reason) {}

    private record Attempt(List<Event> events, int bytes, long due, int earlierAttempts, URI node) {}

    private final Run run;
    private final AsyncApi api;
    private final Timetable timetable;
    private final ObjLongConsumer<Visit> lookUpFresh;
    private final Shape shape;
    private final double eventsPerSecond;
    private double eventsOwed;
    private long nextFreshLookupNanos = System.nanoTime();

    /** Now and then {@code lookUpFresh} is given a visit, and the position that was just acknowledged for it. */
    Collector(Run run, AsyncApi api, ObjLongConsumer<Visit> lookUpFresh) {
        this.run = run;
        this.api = api;
        this.lookUpFresh = lookUpFresh;
        this.timetable = new Timetable(api.loop(), run.window(), run.tally().of(Wait.WRITE_LATENESS));
        this.shape = run.load().writes().shape();
        this.eventsPerSecond =
                run.load().writes().perSecond() / run.load().schedule().drivers();
    }

    CompletableFuture<?> start() {
        double windowsPerSecond = shape == Shape.EVENT
                ? eventsPerSecond
                : WINDOWS_PER_SECOND * Math.ceil(eventsPerSecond / EVENTS_PER_SECOND_EACH);
        return timetable.run(
                windowsPerSecond, run.phase(), due -> closeWindow(eventsPerSecond / windowsPerSecond, due));
    }

    private void closeWindow(double eventsPerWindow, long due) {
        eventsOwed += eventsPerWindow;
        int count = (int) eventsOwed;
        eventsOwed -= count;
        if (count == 0) {
            return;
        }
        timetable.began(count);
        if (timetable.unfinished() > BACKLOG_SECONDS_MAX * eventsPerSecond + count) {
            giveUp(count, due);
            return;
        }
        var events = new ArrayList<Event>(count);
        while (events.size() < count) {
            events.add(run.traffic().nextEvent());
        }
        switch (shape) {
            case TENANT -> sendApart(events, Tenant::name, due);
            case CELL -> sendApart(events, run.router()::cellOf, due);
            case MIXED, EVENT -> send(events, due, 0);
        }
    }

    private void sendApart(List<Event> events, Function<Tenant, ?> group, long due) {
        events.stream()
                .collect(Collectors.groupingBy(event -> group.apply(event.tenant())))
                .values()
                .forEach(part -> send(part, due, 0));
    }

    private void send(List<Event> events, long due, int earlierAttempts) {
        byte[] body = run.traffic().linesOf(events);
        Tenant tenant = events.getFirst().tenant();
        Router router = run.router();
        URI node = switch (shape) {
            case MIXED -> router.anyNode();
            case CELL -> router.anyNodeIn(router.cellOf(tenant));
            case TENANT, EVENT -> earlierAttempts > 0 ? router.anyNode() : router.forWrites(tenant.name());
        };
        Request request = shape == Shape.MIXED || shape == Shape.CELL
                ? Request.eventsOfManyTenants(body)
                : Request.events(tenant.name(), body);
        Duration timeout = run.load().writes().timeout();
        var attempt = new Attempt(events, body.length, due, earlierAttempts, node);
        long sent = System.nanoTime();
        run.send(
                api,
                node,
                timeout == null ? request : request.within(timeout),
                response -> timetable.guarded(() -> {
                    int saved = answered(attempt, response);
                    run.waits().add("write", sent, saved, events.size() - saved, "", node);
                }));
    }

    /** Returns how many were saved. */
    private int answered(Attempt attempt, Response response) {
        List<Event> events = attempt.events();
        if (response.asksForRetry()) {
            run.tally().troubled("write", response);
            if (response.status() != Response.OVERLOADED) {
                events.forEach(event -> accountOf(event).sentInVain());
            }
            run.waits().add("retry", System.nanoTime(), 0, events.size(), "all " + response.status(), attempt.node());
            retry(events, attempt);
            return 0;
        }
        long now = System.nanoTime();
        List<Result> results = response.isOk() ? resultsOf(response) : List.of();
        if (results.size() != events.size()) {
            throw new UncheckedIOException(new IOException(events.size() + " events were answered " + response));
        }
        var again = new ArrayList<Event>();
        var refusals = new HashMap<String, Integer>();
        Tenant largest = null;
        for (int i = 0; i < events.size(); i++) {
            Event event = events.get(i);
            Result result = results.get(i);
            if (result.status().equals("retry")) {
                refused(event, result.reason());
                refusals.merge(event.tenant().name() + " " + result.reason(), 1, Integer::sum);
                again.add(event);
            } else {
                acknowledged(event, result, now);
                largest = largest == null || event.tenant().rank() < largest.rank() ? event.tenant() : largest;
            }
        }
        int saved = events.size() - again.size();
        if (run.window().times(now)) {
            run.tally().add(Count.EVENTS, saved);
            run.tally().add(Count.EVENT_BYTES, attempt.bytes() - run.traffic().linesOf(again).length);
        }
        if (largest != null) {
            run.waits().add("ack", attempt.due(), saved, 0, largest.name(), attempt.node());
        }
        refusals.forEach((why, count) -> run.waits().add("retry", now, 0, count, why, attempt.node()));
        end(saved, attempt.due(), now - attempt.due());
        if (!again.isEmpty()) {
            retry(again, attempt);
        }
        return saved;
    }

    private void refused(Event event, String reason) {
        run.tally().troubled("event: " + reason, 1);
        if (reason.equals("unavailable")) {
            accountOf(event).sentInVain();
        }
    }

    private Ledger.Account accountOf(Event event) {
        return run.positionsOf(event.tenant()).account;
    }

    private void acknowledged(Event event, Result result, long now) {
        if (!event.visit().allows(result.status()) || result.position() <= 0) {
            run.violated(Promise.EXPLICIT, event.visit().visitor() + " got " + result);
            return;
        }
        if (run.traffic().mix() == FieldTraffic.Mix.PLAIN) {
            accountOf(event).saved(event.visit(), event.step());
        } else {
            accountOf(event).saved();
        }
        if (result.status().equals("applied")) {
            event.visit().applied(result.position(), event.step(), event.ts());
        }
        Run.Positions positions = run.positionsOf(event.tenant());
        if (result.position() > positions.acknowledged) {
            positions.acknowledged = result.position();
        }
        if (now - nextFreshLookupNanos >= 0) {
            nextFreshLookupNanos = now + BETWEEN_FRESH_LOOKUPS.toNanos();
            lookUpFresh.accept(event.visit(), result.position());
        }
    }

    private void retry(List<Event> events, Attempt last) {
        if (System.nanoTime() - last.due() > Run.RETRY_FOR.toNanos()) {
            events.forEach(event -> accountOf(event).givenUp());
            giveUp(events.size(), last.due());
            return;
        }
        long pause = Math.min(RETRY_PAUSE.toNanos() << last.earlierAttempts(), RETRY_PAUSE_MAX.toNanos());
        timetable.later(pause, () -> send(events, last.due(), last.earlierAttempts() + 1));
    }

    private void giveUp(int events, long due) {
        if (run.window().times(due)) {
            run.tally().add(Count.EVENTS_FAILED, events);
        }
        run.waits().add("given_up", due, 0, events, "", null);
        end(events, due, Run.RETRY_FOR.toNanos());
    }

    private void end(int events, long due, long waitNanos) {
        if (run.window().times(due) && events > 0) {
            run.tally().of(Wait.ACK).recordValueWithCount(waitNanos, events);
        }
        timetable.ended(events);
    }

    private static List<Result> resultsOf(Response response) {
        var results = new ArrayList<Result>();
        try (JsonParser json = Json.tokens(response.body())) {
            JsonToken token = json.nextToken();
            while (token != null && token != JsonToken.START_ARRAY) {
                token = json.nextToken();
            }
            while (json.nextToken() == JsonToken.START_OBJECT) {
                results.add(readResult(json));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return results;
    }

    private static Result readResult(JsonParser json) throws IOException {
        long position = 0;
        String status = "";
        String reason = "";
        for (String field = json.nextFieldName(); field != null; field = json.nextFieldName()) {
            json.nextToken();
            switch (field) {
                case "position" -> position = json.getLongValue();
                case "status" -> status = json.getText();
                case "reason" -> reason = json.getText();
                default -> json.skipChildren();
            }
        }
        return new Result(position, status, reason);
    }
}
