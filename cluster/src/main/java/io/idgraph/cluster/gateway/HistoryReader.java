package io.idgraph.cluster.gateway;

import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.HistoryRequest;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.shard.Histories;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.FormerHome;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.result.Change;
import io.idgraph.graph.result.Changes;
import io.idgraph.graph.table.Keys;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads a tenant's log and changes. They travel packed, and are unpacked here to spare the home. */
record HistoryReader(Loop loop, HomeRouter router, GroupCalls groups) {
    private static final long WAIT_PER_CALL_MILLIS = 1_000;
    private static final long POLL_PAUSE_MILLIS = 10;

    CompletableFuture<List<LogEntry>> log(TenantEntry tenant, long after, int limit) {
        return page(tenant, new HistoryRequest(false, after, limit), 0, loop.millis() + Gateway.CALL_MILLIS_MAX)
                .thenApply(records -> records.stream()
                        .flatMap(record -> LogEntry.decode(record).stream())
                        .filter(entry -> entry.position() > after)
                        .limit(limit)
                        .toList());
    }

    CompletableFuture<List<Change>> changes(TenantEntry tenant, Keys keys, long after, int limit, long waitUntil) {
        var result = new CompletableFuture<List<Change>>();
        var request = new HistoryRequest(true, after, (long) limit * Histories.BYTES_PER_CHANGE);
        poll(tenant, keys, request, limit, waitUntil, result);
        return result;
    }

    private void poll(
            TenantEntry tenant,
            Keys keys,
            HistoryRequest request,
            int limit,
            long waitUntil,
            CompletableFuture<List<Change>> result) {
        long waitMillis = Math.clamp(waitUntil - loop.millis(), 0, WAIT_PER_CALL_MILLIS);
        // Pages that are asked for after the wait has ended share one call's time.
        long deadline = Math.min(loop.millis(), waitUntil) + Gateway.CALL_MILLIS_MAX;
        page(tenant, request, waitMillis, deadline)
                .thenAccept(records -> {
                    var packed = new ByteWriter();
                    records.forEach(record ->
                            packed.raw(record.content().raw(record.content().remaining())));
                    List<Change> changes =
                            Changes.decode(keys, Changes.select(packed.toBytes(), request.after(), limit));
                    // A record can reach past the position asked for and yet hold no later change.
                    long seen = records.isEmpty()
                            ? request.after()
                            : records.getLast().lastPosition();
                    if (changes.isEmpty() && (seen > request.after() || loop.millis() < waitUntil)) {
                        loop.schedule(
                                records.isEmpty() ? POLL_PAUSE_MILLIS : 0,
                                () -> poll(tenant, keys, request.from(seen), limit, waitUntil, result));
                    } else {
                        result.complete(changes);
                    }
                })
                .exceptionally(thrown -> {
                    result.completeExceptionally(thrown);
                    return null;
                });
    }

    private CompletableFuture<List<HistoryRecord>> page(
            TenantEntry tenant, HistoryRequest request, long waitMillis, long deadline) {
        return router.toLeader(
                        tenant,
                        Method.READ_HISTORY,
                        (out, _) -> request.writeTo(out).varint(waitMillis),
                        deadline)
                .thenCompose(reply -> {
                    FormerHome former = reply.optional(FormerHome::read);
                    return former != null
                            ? formerPage(tenant, request, former, deadline)
                            : CompletableFuture.completedFuture(records(reply));
                });
    }

    private CompletableFuture<List<HistoryRecord>> formerPage(
            TenantEntry tenant, HistoryRequest request, FormerHome former, long deadline) {
        var body = request.writeTo(new Address(former.shard(), tenant.id()).request())
                .varint(former.throughPosition());
        return groups.toLeader(former.shard(), Method.READ_FORMER_HISTORY, body, deadline)
                .thenCompose(reply -> reply.hasMore()
                        ? CompletableFuture.completedFuture(records(reply))
                        : page(tenant, request.from(former.throughPosition()), 0, deadline));
    }

    private static List<HistoryRecord> records(ByteReader reply) {
        List<HistoryRecord> records = new ArrayList<>();
        while (reply.hasMore()) {
            records.add(HistoryRecord.read(reply));
        }
        return records;
    }
}
