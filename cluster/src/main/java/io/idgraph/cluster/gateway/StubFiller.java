package io.idgraph.cluster.gateway;

import io.idgraph.cluster.gateway.HistoryReader.Records;
import io.idgraph.cluster.history.Feed;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.HistoryRequest;
import io.idgraph.cluster.history.LogRecords;
import io.idgraph.cluster.state.Address;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Stubs;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Makes a page of a home's log whole, with the repeats that lanes keep for it. */
final class StubFiller {
    private final Records page;
    private final Map<Integer, Kept> byLane = new TreeMap<>();
    /** For each record of the page, the lane that has its repeats, if any. */
    private final List<@Nullable Kept> keepers = new ArrayList<>();

    private boolean lacksRepeat;

    StubFiller(Records page) {
        this.page = page;
        page.list().forEach(record -> keepers.add(noteStubs(record)));
    }

    /** The page ends early if a lane's does. */
    CompletableFuture<Records> fill(GroupCalls groups, int tenant, long deadline) {
        List<CompletableFuture<?>> asked = new ArrayList<>();
        byLane.forEach((lane, kept) -> {
            ByteWriter request = new HistoryRequest(Feed.REPEATS, kept.firstStub - 1, kept.weight)
                    .writeTo(new Address(lane, tenant).request())
                    .varint(kept.lastStub);
            asked.add(groups.toLeader(lane, Method.READ_LANE, request, deadline)
                    .thenAccept(reply -> kept.records.addAll(Records.read(reply).list())));
        });
        return asked.isEmpty()
                ? CompletableFuture.completedFuture(page)
                : Futures.all(asked).thenApply(_ -> filled());
    }

    /** A record is a piece of one batch, and so of one lane. */
    private @Nullable Kept noteStubs(HistoryRecord record) {
        EventBatch batch = LogRecords.eventsOf(record);
        Kept kept = null;
        if (batch != null) {
            for (EventCursor event = batch.cursor(); event.next(); ) {
                long position = record.lastPosition() - batch.count() + 1 + event.index();
                if (event.isStub()) {
                    kept = kept != null ? kept : byLane.computeIfAbsent(event.keeper(), _ -> new Kept(position));
                    kept.lastStub = position;
                }
            }
        }
        if (kept != null) {
            kept.weight += record.weight();
        }
        return kept;
    }

    private Records filled() {
        List<HistoryRecord> whole = new ArrayList<>();
        for (HistoryRecord record : page.list()) {
            Kept kept = keepers.get(whole.size());
            HistoryRecord filled = kept == null ? record : filled(record, kept);
            if (lacksRepeat && whole.isEmpty()) {
                throw new ServiceException(Failure.GONE, "that part of the log is no longer kept");
            }
            if (lacksRepeat) {
                return new Records(whole, whole.getLast().lastPosition());
            }
            whole.add(filled);
        }
        return new Records(whole, page.asOf());
    }

    private HistoryRecord filled(HistoryRecord record, Kept kept) {
        EventBatch thin = Objects.requireNonNull(LogRecords.eventsOf(record));
        return LogRecords.withEvents(record, Stubs.fill(thin, index -> {
            EventCursor repeat = kept.at(record.lastPosition() - thin.count() + 1 + index);
            lacksRepeat |= repeat == null;
            return repeat;
        }));
    }

    /** What is wanted of one lane, and then what it has sent. */
    private static final class Kept {
        final long firstStub;
        final Deque<HistoryRecord> records = new ArrayDeque<>();
        long lastStub;
        long weight;
        private final EventCursor cursor = new EventCursor();
        private long position;
        private long lastInCursor;

        Kept(long firstStub) {
            this.firstStub = firstStub;
        }

        /** Positions must be asked for in rising order. */
        @Nullable
        EventCursor at(long wanted) {
            while (lastInCursor < wanted && !records.isEmpty()) {
                HistoryRecord record = records.removeFirst();
                EventBatch batch = Objects.requireNonNull(LogRecords.eventsOf(record));
                batch.start(cursor, 0);
                lastInCursor = record.lastPosition();
                position = lastInCursor - batch.count();
            }
            if (position >= wanted || lastInCursor < wanted) {
                return null;
            }
            for (; position < wanted; position++) {
                cursor.next();
            }
            return cursor.isStub() ? null : cursor;
        }
    }
}
