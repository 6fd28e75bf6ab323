package io.idgraph.testkit.field;

import com.fasterxml.jackson.core.JsonParser;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.LookupOptions;
import io.idgraph.client.Profile;
import io.idgraph.testkit.field.FieldLoad.Way;
import io.idgraph.testkit.field.Tally.Count;
import io.idgraph.testkit.field.Tally.Wait;
import io.idgraph.testkit.history.Promise;
import io.idgraph.testkit.history.Read;
import io.idgraph.testkit.http.AsyncApi;
import io.idgraph.testkit.http.Json;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.http.Response;
import io.idgraph.testkit.traffic.Visit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks about one visitor at a time, as an ad system does, and holds each answer against what was acknowledged. */
final class LookupSender {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(20);
    private static final int BACKLOG_SECONDS_MAX = 5;

    /** No answer may be older than {@code floor}. */
    private record Lookup(Visit visit, long floor, boolean atLeast, long due, Wait timedAs) {
        String tenant() {
            return visit.visitor().tenant().name();
        }

        String kind() {
            return timedAs == Wait.FRESH_LOOKUP ? "fresh_lookup" : "lookup";
        }
    }

    /** The size is 0 for an unknown cookie. */
    private record Answer(long asOf, long version, int size) {}

    private final Run run;
    private final @Nullable IdgraphClient client;
    private final AsyncApi api;
    private final Timetable timetable;
    private final FieldLoad.Lookups load;
    private final double perSecond;

    LookupSender(Run run, AsyncApi api, @Nullable IdgraphClient client) {
        this.client = client;
        this.run = run;
        this.api = api;
        this.timetable = new Timetable(api.loop(), run.window(), run.tally().of(Wait.LOOKUP_LATENESS));
        this.load = run.load().lookups();
        this.perSecond = load.perSecond() / run.load().schedule().drivers();
    }

    CompletableFuture<?> start() {
        return timetable.run(perSecond, run.phase(), due -> {
            Visit visit = run.traffic().nextLookup();
            Run.Positions known = run.positionsOf(visit.visitor().tenant());
            long floor = load.atLeast() ? known.read : Math.max(known.read, known.acknowledged);
            begin(new Lookup(visit, floor, load.atLeast(), due, Wait.LOOKUP));
        });
    }

    /** Reads back an event that has just been acknowledged. Safe for any thread. */
    void lookUpFresh(Visit visit, long position) {
        long now = System.nanoTime();
        if (perSecond > 0 && now - run.window().endNanos() < 0) {
            timetable.later(0, () -> begin(new Lookup(visit, position, true, now, Wait.FRESH_LOOKUP)));
        }
    }

    private void begin(Lookup lookup) {
        timetable.began(1);
        if (timetable.unfinished() > BACKLOG_SECONDS_MAX * perSecond + 1) {
            giveUp(lookup);
        } else if (client != null) {
            sendThrough(client, lookup);
        } else {
            send(lookup, load.way() == Way.ROUTED);
        }
    }

    private void sendThrough(IdgraphClient through, Lookup lookup) {
        var options = new LookupOptions(Run.RETRY_FOR, lookup.atLeast() ? lookup.floor() : null);
        var _ = through.tenant(lookup.tenant())
                .resolveAsync(lookup.visit().visitor().cookie(), options)
                .whenComplete((profile, failure) -> timetable.later(0, () -> {
                    if (failure == null) {
                        accept(lookup, answerOf(profile, lookup), null);
                    } else {
                        run.tally().troubled("lookup: " + failure.getClass().getSimpleName(), 1);
                        giveUp(lookup);
                    }
                }));
    }

    /** The client does not say at which position a cookie was unknown, but that cannot be below the floor. */
    private static Answer answerOf(Optional<Profile> found, Lookup lookup) {
        return found.map(profile -> new Answer(profile.asOf(), profile.version(), profile.size()))
                .orElseGet(() -> new Answer(lookup.floor(), 0, 0));
    }

    private void send(Lookup lookup, boolean routed) {
        String cookie = lookup.visit().visitor().cookie();
        URI node = routed
                ? run.router().forLookup(lookup.tenant(), cookie)
                : run.router().anyNode();
        Request request =
                Request.resolve(lookup.tenant(), cookie, false, lookup.atLeast() ? lookup.floor() : Read.LATEST);
        Consumer<Response> answer = response -> timetable.guarded(() -> answered(lookup, response, node));
        // The manual keeps the reading back of a write off a pipeline, since all behind it would wait for its slice.
        if (load.pipelined() && lookup.timedAs() == Wait.LOOKUP) {
            run.pipeline(api, node, request, answer);
        } else {
            run.send(api, node, request, answer);
        }
    }

    private void answered(Lookup lookup, Response response, URI node) {
        if (response.isAnswer()) {
            accept(lookup, answerIn(response), node);
        } else if (!response.asksForRetry()) {
            throw new UncheckedIOException(new IOException("a lookup was answered " + response));
        } else {
            run.tally().troubled("lookup", response);
            if (System.nanoTime() - lookup.due() > Run.RETRY_FOR.toNanos()) {
                giveUp(lookup);
            } else {
                timetable.later(RETRY_PAUSE.toNanos(), () -> send(lookup, false));
            }
        }
    }

    private static Answer answerIn(Response response) {
        long asOf = 0;
        long version = 0;
        int size = 0;
        try (JsonParser json = Json.tokens(response.body())) {
            json.nextToken();
            for (String field = json.nextFieldName(); field != null; field = json.nextFieldName()) {
                json.nextToken();
                switch (field) {
                    case "as_of" -> asOf = json.getLongValue();
                    case "version" -> version = json.getLongValue();
                    case "size" -> size = json.getIntValue();
                    default -> json.skipChildren();
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Answer(asOf, version, size);
    }

    private void accept(Lookup lookup, Answer answer, @Nullable URI node) {
        long now = System.nanoTime();
        check(lookup, answer);
        Run.Positions known = run.positionsOf(lookup.visit().visitor().tenant());
        if (lookup.timedAs() == Wait.LOOKUP && answer.asOf() > known.read) {
            known.read = answer.asOf();
        }
        if (run.window().times(now)) {
            run.tally().add(Count.LOOKUPS, 1);
        }
        run.waits().add(lookup.kind(), lookup.due(), 1, 0, lookup.tenant(), node);
        end(lookup, now - lookup.due());
    }

    private void check(Lookup lookup, Answer answer) {
        long asOf = answer.asOf();
        int size = answer.size();
        Visit visit = lookup.visit();
        int sizeMin = asOf >= visit.linkedAt() ? 2 : asOf >= visit.savedAt() ? 1 : 0;
        int sizeMax = switch (visit.kind()) {
            case UNKNOWN -> 0;
            case ANONYMOUS -> 1;
            case RETRACTED -> asOf >= visit.unlinkedAt() ? 1 : Integer.MAX_VALUE;
            case SIGNS_IN, GIVES_EMAIL, GIVES_PHONE, HAS_GUEST -> Integer.MAX_VALUE;
        };
        if (asOf < lookup.floor()) {
            run.violated(Promise.FRESH, describe(lookup, answer));
        } else if (size < sizeMin) {
            run.violated(Promise.SAVED, describe(lookup, answer));
        } else if (size > sizeMax || answer.version() > asOf) {
            run.violated(Promise.PREFIX, describe(lookup, answer));
        }
    }

    private void giveUp(Lookup lookup) {
        if (run.window().times(lookup.due())) {
            run.tally().add(Count.LOOKUPS_FAILED, 1);
        }
        run.waits().add(lookup.kind(), lookup.due(), 0, 1, lookup.tenant(), null);
        end(lookup, Run.RETRY_FOR.toNanos());
    }

    private void end(Lookup lookup, long waitNanos) {
        if (run.window().times(lookup.due())) {
            run.tally().of(lookup.timedAs()).recordValue(waitNanos);
        }
        timetable.ended(1);
    }

    private static String describe(Lookup lookup, Answer answer) {
        Visit visit = lookup.visit();
        return "%s of %s (%s, saved at %d, linked at %d), asked for no earlier than %d, was answered %s"
                .formatted(
                        visit.visitor().cookie(),
                        lookup.tenant(),
                        visit.kind(),
                        visit.savedAt(),
                        visit.linkedAt(),
                        lookup.floor(),
                        answer);
    }
}
