package io.idgraph.testkit.bench;

import io.idgraph.testkit.history.LogEntry;
import io.idgraph.testkit.history.Promise;
import io.idgraph.testkit.history.Read;
import io.idgraph.testkit.history.Replay;
import io.idgraph.testkit.history.Result;
import io.idgraph.testkit.history.Span;
import io.idgraph.testkit.history.Timeline;
import io.idgraph.testkit.history.Violations;
import io.idgraph.testkit.http.Answers;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.http.Response;
import io.idgraph.testkit.load.Observer.Lookup;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Model;
import io.idgraph.testkit.model.Outcome;
import io.idgraph.testkit.model.Policy;
import io.idgraph.testkit.traffic.Batch;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * All answers for one new tenant, and their replay through the model. Reading the log during a benchmark
 * would add to the server's work, so it is pieced together from the acknowledged positions, and the
 * server is asked only for what lies between them.
 */
final class TenantRecord {
    private static final int LOG_PAGE = 1000;

    private record Acknowledged(long firstPosition, Supplier<Batch> batch, Span span, KeptResponse response) {}

    private record LookedUp(long asOf, Lookup lookup, Span span, KeptResponse response) {}

    private record Saved(long position, Event event, Outcome outcome) {}

    private final Queue<Acknowledged> writes =
            new PriorityBlockingQueue<>(1, Comparator.comparingLong(Acknowledged::firstPosition));
    private final Queue<LookedUp> lookups = new PriorityBlockingQueue<>(1, Comparator.comparingLong(LookedUp::asOf));
    private final Queue<Saved> unpacked = new PriorityQueue<>(Comparator.comparingLong(Saved::position));
    private final Api api;
    private final String tenant;
    private final Violations violations;
    private final Replay replay;
    private final Timeline timeline;
    private long position;

    TenantRecord(Api api, String tenant, Policy policy, long createdAt, Violations violations) {
        this.api = api;
        this.tenant = tenant;
        this.violations = violations;
        this.replay = new Replay(violations);
        this.timeline = new Timeline(violations);
        apply(new LogEntry(createdAt, policy), null);
    }

    void add(Supplier<Batch> batch, Span span, Response response) {
        writes.add(new Acknowledged(response.firstNumber("position"), batch, span, KeptResponse.of(response)));
    }

    void add(Lookup lookup, Span span, Response response) {
        lookups.add(new LookedUp(response.firstNumber("as_of"), lookup, span, KeptResponse.of(response)));
    }

    /** Checks every answer, then the tenant's totals and whole export. Returns the model as it ends. */
    Model verify() throws IOException {
        for (Acknowledged write = writes.poll(); write != null; write = writes.poll()) {
            applyUnpackedBefore(write.firstPosition());
            unpack(write);
        }
        applyUnpackedBefore(Long.MAX_VALUE);
        verifyFinal(Answers.counts(api.require(Request.tenant(tenant))));
        verifyFinal(Answers.export(api.require(Request.export(tenant))));
        verifyLookupsBefore(position + 1);
        if (!lookups.isEmpty())
            violations.add(Promise.SAVED, tenant + " was read beyond its final position " + position);
        timeline.verify();
        return replay.model();
    }

    private void unpack(Acknowledged write) {
        List<Event> events = Answers.events(write.batch().get().events());
        List<Result> results = Answers.results(write.response().open());
        if (results.size() != events.size()) {
            violations.add(Promise.EXPLICIT, events.size() + " events got " + results.size() + " results");
            return;
        }
        long last = 0;
        for (int i = 0; i < events.size(); i++) {
            Result result = results.get(i);
            if (result.position() <= last) {
                violations.add(Promise.EXPLICIT, events.get(i) + " was refused or saved out of order: " + result);
                continue;
            }
            last = result.position();
            unpacked.add(new Saved(last, events.get(i), result.outcome()));
        }
        if (last > 0) timeline.addWrite(write.span(), write.firstPosition(), last);
    }

    private void applyUnpackedBefore(long end) throws IOException {
        while (!unpacked.isEmpty() && unpacked.element().position() < end) {
            Saved next = unpacked.remove();
            fetchLogBefore(next.position());
            apply(new LogEntry(next.position(), next.event()), next.outcome());
        }
    }

    /** Repairs and first copies of resent requests have positions that no acknowledgment names. */
    private void fetchLogBefore(long end) throws IOException {
        while (position + 1 < end) {
            int limit = (int) Math.min(LOG_PAGE, end - position - 1);
            long before = position;
            for (LogEntry entry : Answers.log(api.require(Request.log(tenant, position, limit)))) {
                if (entry.position() < end) apply(entry, null);
            }
            if (position == before) return;
        }
    }

    private void apply(LogEntry entry, @Nullable Outcome reported) {
        verifyLookupsBefore(entry.position());
        replay.apply(entry, reported);
        position = entry.position();
    }

    private void verifyLookupsBefore(long end) {
        while (!lookups.isEmpty() && lookups.element().asOf() < end) {
            LookedUp next = lookups.remove();
            List<String> identifiers = next.lookup().identifiers().get();
            Response response = next.response().open();
            var resolved = next.lookup().single()
                    ? Answers.resolvedOne(identifiers.getFirst(), response)
                    : Answers.resolvedAll(identifiers, response);
            replay.verify(resolved.answer());
            timeline.addRead(next.span(), next.lookup().atLeast(), next.asOf());
        }
    }

    private void verifyFinal(Answers.At<? extends Read.Answer> read) throws IOException {
        fetchLogBefore(read.asOf() + 1);
        if (read.asOf() < position)
            violations.add(Promise.SAVED, tenant + " fell back from " + position + " to " + read.asOf());
        replay.verify(read.answer());
    }
}
