package io.idgraph.cluster.gateway;

import io.idgraph.cluster.api.ChangePage;
import io.idgraph.cluster.api.HistoryPage;
import io.idgraph.cluster.history.Feed;
import io.idgraph.cluster.history.HistoryBounds;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.HistoryRequest;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.history.LogRecords;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.FormerHome;
import io.idgraph.cluster.state.LaneEnds;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.result.Changes;
import io.idgraph.graph.table.Keys;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Reads a tenant's log and changes. They travel packed, and stay so until they are looked at. */
record HistoryReader(Loop loop, HomeRouter router, GroupCalls groups) {
    /** A former home that takes longer is taken to keep nothing, which is so while it is out of reach. */
    private static final long BOUNDS_MILLIS = 1_000;

    /** No record up to {@code asOf} is missing. There are none only at the end. */
    record Records(List<HistoryRecord> list, long asOf) {
        static Records read(ByteReader reply) {
            long asOf = reply.varint();
            List<HistoryRecord> records = new ArrayList<>();
            while (reply.hasMore()) {
                records.add(HistoryRecord.read(reply));
            }
            return new Records(records, asOf);
        }

        int bytes() {
            return list.stream()
                    .mapToInt(record -> record.content().remaining())
                    .sum();
        }
    }

    CompletableFuture<HistoryPage<LogEntry>> log(TenantEntry tenant, Feed feed, long after, int limit) {
        return page(tenant, new HistoryRequest(feed, after, limit), loop.millis() + Gateway.CALL_MILLIS_MAX)
                .thenApply(records -> new HistoryPage<>(
                        records.bytes(),
                        () -> records.list.stream()
                                .flatMap(record -> LogRecords.decode(record).stream())
                                .filter(entry -> entry.position() > after)
                                .limit(limit)
                                .toList()));
    }

    CompletableFuture<ChangePage> changes(TenantEntry tenant, Keys keys, long after, int limit) {
        var request = new HistoryRequest(Feed.CHANGES, after, Feed.CHANGES.weightOf(limit));
        return changes(tenant, keys, request, limit, loop.millis() + Gateway.CALL_MILLIS_MAX);
    }

    private CompletableFuture<ChangePage> changes(
            TenantEntry tenant, Keys keys, HistoryRequest request, int limit, long deadline) {
        return page(tenant, request, deadline).thenCompose(records -> {
            var packed = new ByteWriter(records.bytes());
            for (HistoryRecord record : records.list) {
                ByteReader content = record.content();
                packed.raw(content.array(), content.position(), content.remaining());
            }
            Changes.Selection selected = Changes.select(packed.array(), request.after(), limit);
            byte[] changes = selected.changes();
            // A record can reach past the position asked for and yet hold no later change.
            return changes.length == 0 && !records.list.isEmpty()
                    ? changes(tenant, keys, request.from(records.asOf), limit, deadline)
                    : CompletableFuture.completedFuture(new ChangePage(
                            new HistoryPage<>(changes.length, () -> Changes.decode(keys, changes)),
                            Math.min(records.asOf, selected.through())));
        });
    }

    /** The home knows only the bounds of its own part. The reader has its former homes, and then its lanes. */
    CompletableFuture<HistoryBounds> bounds(TenantEntry tenant, HistoryBounds atHome, ByteReader keepers) {
        CompletableFuture<HistoryBounds> all = CompletableFuture.completedFuture(atHome);
        for (FormerHome former : keepers.list(FormerHome::read)) {
            var nothing = HistoryBounds.from(former.throughPosition() + 1);
            all = all.thenCombine(boundsAt(former.shard(), tenant, nothing), HistoryBounds::and);
        }
        for (Map.Entry<Integer, Long> lane : LaneEnds.read(keepers).byLane().entrySet()) {
            var noRepeats = new HistoryBounds(lane.getValue() + 1, 1, 1);
            all = all.thenCombine(boundsAt(lane.getKey(), tenant, noRepeats), HistoryBounds::and);
        }
        return all;
    }

    private CompletableFuture<HistoryBounds> boundsAt(int shard, TenantEntry tenant, HistoryBounds ifOutOfReach) {
        ByteWriter request = new Address(shard, tenant.id()).request();
        return groups.toLeader(shard, Method.HISTORY_BOUNDS, request, loop.millis() + BOUNDS_MILLIS)
                .thenApply(HistoryBounds::read)
                .exceptionally(Futures.fallingBackTo(() -> ifOutOfReach));
    }

    CompletableFuture<Records> page(TenantEntry tenant, HistoryRequest request, long deadline) {
        CompletableFuture<Records> page = pageOfHomes(tenant, request, deadline);
        return request.feed() == Feed.LOG
                ? page.thenCompose(thin -> new StubFiller(thin).fill(groups, tenant.id(), deadline))
                : page;
    }

    private CompletableFuture<Records> pageOfHomes(TenantEntry tenant, HistoryRequest request, long deadline) {
        return router.toLeader(tenant, Method.READ_HISTORY, (out, _) -> request.writeTo(out), deadline)
                .thenCompose(reply -> {
                    FormerHome former = reply.optional(FormerHome::read);
                    return former != null
                            ? formerPage(tenant, request, former, deadline)
                            : CompletableFuture.completedFuture(Records.read(reply));
                });
    }

    private CompletableFuture<Records> formerPage(
            TenantEntry tenant, HistoryRequest request, FormerHome former, long deadline) {
        var body = request.writeTo(new Address(former.shard(), tenant.id()).request())
                .varint(former.throughPosition());
        return groups.toLeader(former.shard(), Method.READ_FORMER_HISTORY, body, deadline)
                .thenApply(Records::read)
                .thenCompose(records -> records.list.isEmpty()
                        ? pageOfHomes(tenant, request.from(former.throughPosition()), deadline)
                        : CompletableFuture.completedFuture(records));
    }
}
