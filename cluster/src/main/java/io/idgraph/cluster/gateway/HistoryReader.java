package io.idgraph.cluster.gateway;

import io.idgraph.cluster.api.HistoryPage;
import io.idgraph.cluster.history.FeedPage;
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
import java.util.concurrent.CompletableFuture;

/** Reads a tenant's log and changes. They travel packed, and stay so until they are looked at. */
record HistoryReader(HomeRouter router, GroupCalls groups) {
    CompletableFuture<HistoryPage<LogEntry>> log(TenantEntry tenant, long after, int limit, long deadline) {
        return page(tenant, new HistoryRequest(HistoryRequest.Feed.LOG, after, limit), deadline)
                .thenCompose(page -> Concealment.of(router, tenant, page.records(), deadline)
                        .thenApply(concealment -> new HistoryPage<>(
                                page.contentBytes(),
                                () -> page.records().stream()
                                        .flatMap(record -> LogEntry.decode(record).stream())
                                        .filter(entry -> entry.position() > after)
                                        .limit(limit)
                                        .map(concealment::shown)
                                        .toList(),
                                position -> page.digestAt(HistoryRequest.Feed.LOG, position))));
    }

    CompletableFuture<HistoryPage<Change>> changes(
            TenantEntry tenant, Keys keys, long after, int limit, long deadline) {
        var request = new HistoryRequest(HistoryRequest.Feed.CHANGES, after, (long) limit * Histories.BYTES_PER_CHANGE);
        return changes(tenant, keys, request, limit, deadline);
    }

    private CompletableFuture<HistoryPage<Change>> changes(
            TenantEntry tenant, Keys keys, HistoryRequest request, int limit, long deadline) {
        return page(tenant, request, deadline).thenCompose(page -> {
            var packed = new ByteWriter(page.contentBytes());
            for (HistoryRecord record : page.records()) {
                ByteReader content = record.content();
                packed.raw(content.array(), content.position(), content.remaining());
            }
            byte[] selected = Changes.select(packed.array(), request.after(), limit);
            // A record can reach past the position asked for and yet hold no later change.
            return selected.length == 0 && !page.records().isEmpty()
                    ? changes(
                            tenant, keys, request.from(page.records().getLast().lastPosition()), limit, deadline)
                    : CompletableFuture.completedFuture(new HistoryPage<>(
                            selected.length,
                            () -> Changes.decode(keys, selected),
                            position -> page.digestAt(HistoryRequest.Feed.CHANGES, position)));
        });
    }

    CompletableFuture<FeedPage> page(TenantEntry tenant, HistoryRequest request, long deadline) {
        return router.toLeader(tenant, Method.READ_HISTORY, (out, _) -> request.writeTo(out), deadline)
                .thenCompose(reply -> {
                    long endDigest = reply.i64();
                    FormerHome former = reply.optional(FormerHome::read);
                    return former != null
                            ? formerPage(tenant, request, former, deadline)
                            : CompletableFuture.completedFuture(FeedPage.read(endDigest, reply));
                });
    }

    private CompletableFuture<FeedPage> formerPage(
            TenantEntry tenant, HistoryRequest request, FormerHome former, long deadline) {
        var body = request.writeTo(new Address(former.shard(), tenant.id()).request())
                .varint(former.throughPosition());
        return groups.toLeader(former.shard(), Method.READ_FORMER_HISTORY, body, deadline)
                .thenCompose(reply -> reply.hasMore()
                        ? CompletableFuture.completedFuture(FeedPage.read(0, reply))
                        : page(tenant, request.from(former.throughPosition()), deadline));
    }
}
