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
import io.idgraph.testkit.load.Observer;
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
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * All answers for one new tenant, and their replay through the model. Reading the log during a benchmark
 * would add to the server's work, so it is pieced together from the acknowledged positions, and the
 * server is asked only for what lies between them.
 */
public final class TenantRecord implements Observer {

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
    private final UnacknowledgedLog gaps;
    private Consumer<Model> afterEachEntry = _ -> {};
    private long position;
    private long unacknowledgedEvents;

    public TenantRecord(Api api, String tenant, Policy policy, long createdAt, Violations violations) {
        this.api = api;
        this.tenant = tenant;
        this.violations = violations;
        this.replay = new Replay(violations);
        this.timeline = new Timeline(violations);
        this.gaps = new UnacknowledgedLog(api, tenant, createdAt);
        apply(new LogEntry(createdAt, policy), null);
    }

    @Override
    public void acknowledged(Batch batch, Supplier<Batch> again, Span span, Response response) {
        long first = response.firstNumber("position");
        gaps.acknowledged(first, response.lastNumber("position"), batch.eventCount());
        writes.add(new Acknowledged(first, again, span, KeptResponse.of(response)));
    }

    @Override
    public void lookedUp(Lookup lookup, Span span, Response response) {
        lookups.add(new LookedUp(response.firstNumber("as_of"), lookup, span, KeptResponse.of(response)));
    }

    /** Call often, from one thread, if the tenant may get more events than the cluster's log keeps. */
    public void keepUnacknowledgedLog() throws IOException {
        gaps.keep();
    }

    /** The profile IDs that {@link #verify} has met. */
    public List<String> idsSeen() {
        return replay.idsSeen();
    }

    /** How many events {@link #verify} found in the log that were neither acknowledged nor repairs. */
    public long unacknowledgedEvents() {
        return unacknowledgedEvents;
    }

    /** Checks a read made after {@link #verify}, with no write since. Safe for any thread. */
    public synchronized void verifyAtEnd(Read.Answer answer) {
        replay.verify(answer);
    }

    public Model verify(Consumer<Model> afterEach) throws IOException {
        afterEachEntry = afterEach;
        return verify();
    }

    /** Checks every answer, then the tenant's totals and whole export. Returns the model as it ends. */
    public Model verify() throws IOException {
        for (Acknowledged write = writes.poll(); write != null; write = writes.poll()) {
            applyUnpackedBefore(write.firstPosition());
            unpack(write);
        }
        applyUnpackedBefore(Long.MAX_VALUE);
        verifyFinal(Answers.counts(api.require(Request.tenant(tenant))));
        verifyFinal(Answers.export(api.require(Request.export(tenant))));
        verifyLookupsBefore(position + 1);
        if (!lookups.isEmpty()) {
            violations.add(Promise.SAVED, tenant + " was read beyond its final position " + position);
        }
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
        if (last > 0) {
            timeline.addWrite(write.span(), write.firstPosition(), last);
        }
    }

    private void applyUnpackedBefore(long end) throws IOException {
        while (!unpacked.isEmpty() && unpacked.element().position() < end) {
            Saved next = unpacked.remove();
            fetchLogBefore(next.position());
            apply(new LogEntry(next.position(), next.event()), next.outcome());
        }
    }

    private void fetchLogBefore(long end) throws IOException {
        for (var page = gaps.between(position, end); !page.isEmpty(); page = gaps.between(position, end)) {
            for (LogEntry logged : page) {
                if (logged.entry() instanceof Event event && !event.isAutomatic()) {
                    unacknowledgedEvents++;
                }
                apply(logged, null);
            }
        }
    }

    private void apply(LogEntry entry, @Nullable Outcome reported) {
        verifyLookupsBefore(entry.position());
        replay.apply(entry, reported == null ? null : new Result(entry.position(), reported));
        position = entry.position();
        afterEachEntry.accept(replay.model());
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
        if (read.asOf() < position) {
            violations.add(Promise.SAVED, tenant + " fell back from " + position + " to " + read.asOf());
        }
        replay.verify(read.answer());
    }
}
