package io.idgraph.cluster.gateway;

import io.idgraph.cluster.api.HistoryPage;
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
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads a tenant's log and changes. They travel packed, and stay so until they are looked at. */
record HistoryReader(HomeRouter router, GroupCalls groups) {
    CompletableFuture<HistoryPage<LogEntry>> log(TenantEntry tenant, long after, int limit, long deadline) {
        return page(tenant, new HistoryRequest(HistoryRequest.Feed.LOG, after, limit), deadline)
                .thenApply(records -> new HistoryPage<>(
                        bytesOf(records),
                        () -> records.stream()
                                .flatMap(record -> LogEntry.decode(record).stream())
                                .filter(entry -> entry.position() > after)
                                .limit(limit)
                                .toList()));
    }

    CompletableFuture<HistoryPage<Change>> changes(
            TenantEntry tenant, Keys keys, long after, int limit, long deadline) {
        var request = new HistoryRequest(HistoryRequest.Feed.CHANGES, after, (long) limit * Histories.BYTES_PER_CHANGE);
        return changes(tenant, keys, request, limit, deadline);
    }

    private CompletableFuture<HistoryPage<Change>> changes(
            TenantEntry tenant, Keys keys, HistoryRequest request, int limit, long deadline) {
        return page(tenant, request, deadline).thenCompose(records -> {
            var packed = new ByteWriter(bytesOf(records));
            for (HistoryRecord record : records) {
                ByteReader content = record.content();
                packed.raw(content.array(), content.position(), content.remaining());
            }
            byte[] selected = Changes.select(packed.array(), request.after(), limit);
            // A record can reach past the position asked for and yet hold no later change.
            return selected.length == 0 && !records.isEmpty()
                    ? changes(tenant, keys, request.from(records.getLast().lastPosition()), limit, deadline)
                    : CompletableFuture.completedFuture(
                            new HistoryPage<>(selected.length, () -> Changes.decode(keys, selected)));
        });
    }

    private static int bytesOf(List<HistoryRecord> records) {
        return records.stream().mapToInt(record -> record.content().remaining()).sum();
    }

    CompletableFuture<List<HistoryRecord>> page(TenantEntry tenant, HistoryRequest request, long deadline) {
        return router.toLeader(tenant, Method.READ_HISTORY, (out, _) -> request.writeTo(out), deadline)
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
                        : page(tenant, request.from(former.throughPosition()), deadline));
    }

    private static List<HistoryRecord> records(ByteReader reply) {
        List<HistoryRecord> records = new ArrayList<>();
        while (reply.hasMore()) {
            records.add(HistoryRecord.read(reply));
        }
        return records;
    }
}
