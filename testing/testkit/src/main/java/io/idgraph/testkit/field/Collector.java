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
import io.idgraph.testkit.traffic.FieldTraffic.Event;
import io.idgraph.testkit.traffic.Visit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
        if (shape == Shape.TENANT) {
            events.stream()
                    .collect(Collectors.groupingBy(Event::tenant))
                    .values()
                    .forEach(part -> send(part, due, 0));
        } else {
            send(events, due, 0);
        }
    }

    private void send(List<Event> events, long due, int attempt) {
        var body = ByteBuffer.allocate(bytesOf(events));
        events.forEach(event -> body.put(event.line()));
        String tenant = events.getFirst().tenant();
        boolean mixed = shape == Shape.MIXED;
        URI node = mixed || attempt > 0 ? run.router().anyNode() : run.router().forWrites(tenant);
        Request request = mixed ? Request.eventsOfManyTenants(body.array()) : Request.events(tenant, body.array());
        Duration timeout = run.load().writes().timeout();
        long sent = System.nanoTime();
        run.send(
                api,
                node,
                timeout == null ? request : request.within(timeout),
                response -> timetable.guarded(() -> {
                    int saved = answered(events, due, attempt, response);
                    run.waits().add("write", sent, saved, events.size() - saved, node);
                }));
    }

    /** Returns how many were saved. */
    private int answered(List<Event> events, long due, int attempt, Response response) {
        if (response.asksForRetry()) {
            run.tally().troubled("write", response);
            retry(events, due, attempt);
            return 0;
        }
        long now = System.nanoTime();
        List<Result> results = response.isOk() ? resultsOf(response) : List.of();
        if (results.size() != events.size()) {
            throw new UncheckedIOException(new IOException(events.size() + " events were answered " + response));
        }
        var saved = new ArrayList<Event>(events.size());
        var again = new ArrayList<Event>();
        for (int i = 0; i < events.size(); i++) {
            Result result = results.get(i);
            if (result.status().equals("retry")) {
                run.tally().troubled("event: " + result.reason(), 1);
                again.add(events.get(i));
            } else {
                saved.add(events.get(i));
                acknowledged(events.get(i), result, now);
            }
        }
        if (run.window().times(now)) {
            run.tally().add(Count.EVENTS, saved.size());
            run.tally().add(Count.EVENT_BYTES, bytesOf(saved));
        }
        end(saved.size(), due, now - due);
        if (!again.isEmpty()) {
            retry(again, due, attempt);
        }
        return saved.size();
    }

    private void acknowledged(Event event, Result result, long now) {
        if (!event.visit().allows(result.status()) || result.position() <= 0) {
            run.violated(Promise.EXPLICIT, event.visit().visitor() + " got " + result);
            return;
        }
        if (result.status().equals("applied")) {
            event.visit().applied(result.position(), event.step());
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

    private void retry(List<Event> events, long due, int attempt) {
        if (System.nanoTime() - due > Run.RETRY_FOR.toNanos()) {
            giveUp(events.size(), due);
            return;
        }
        long pause = Math.min(RETRY_PAUSE.toNanos() << attempt, RETRY_PAUSE_MAX.toNanos());
        timetable.later(pause, () -> send(events, due, attempt + 1));
    }

    private void giveUp(int events, long due) {
        if (run.window().times(due)) {
            run.tally().add(Count.EVENTS_FAILED, events);
        }
        end(events, due, Run.RETRY_FOR.toNanos());
    }

    private void end(int events, long due, long waitNanos) {
        if (run.window().times(due) && events > 0) {
            run.tally().of(Wait.ACK).recordValueWithCount(waitNanos, events);
        }
        timetable.ended(events);
    }

    private static int bytesOf(List<Event> events) {
        int bytes = 0;
        for (Event event : events) {
            bytes += event.line().length;
        }
        return bytes;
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
