package io.idgraph.cluster.gateway;

import io.idgraph.cluster.api.ChangeSurvey;
import io.idgraph.cluster.api.HistoryPage;
import io.idgraph.cluster.api.HistoryStarts;
import io.idgraph.cluster.history.FeedPage;
import io.idgraph.cluster.history.HistoryRequest;
import io.idgraph.cluster.read.ReadMessages.ReadFormerHistory;
import io.idgraph.cluster.route.HomeRouter;
import io.idgraph.cluster.shard.Histories;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.FormerHome;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.result.Change;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads a tenant's log and changes. They travel packed, and stay so until they are looked at. */
record HistoryReader(HomeRouter router, GroupCalls groups) {
    CompletableFuture<HistoryPage<Change>> changes(TenantEntry tenant, long after, int limit, long deadline) {
        var request = new HistoryRequest(HistoryRequest.Feed.CHANGES, after, (long) limit * Histories.BYTES_PER_CHANGE);
        return changes(tenant, request, limit, deadline);
    }

    private CompletableFuture<HistoryPage<Change>> changes(
            TenantEntry tenant, HistoryRequest request, int limit, long deadline) {
        return page(tenant, request, deadline).thenCompose(page -> {
            var changes = HistoryPage.ofChanges(page, tenant.seed(), request.after(), limit);
            return changes.isEmpty() && !page.records().isEmpty()
                    ? changes(tenant, request.from(page.records().getLast().lastPosition()), limit, deadline)
                    : CompletableFuture.completedFuture(changes);
        });
    }

    CompletableFuture<HistoryStarts> starts(TenantEntry tenant, long formerDeadline, long deadline) {
        return router.toLeader(tenant, Method.ASK_HISTORY_STARTS, (out, _) -> out.bool(true), deadline)
                .thenCompose(reply -> {
                    var starts = CompletableFuture.completedFuture(HistoryStarts.read(reply));
                    List<FormerHome> formers = reply.list(FormerHome::read);
                    boolean beganAsCopy = reply.bool();
                    for (int i = formers.size() - 1; i >= 0; i--) {
                        long end = formers.get(i).throughPosition();
                        int shard = formers.get(i).shard();
                        HistoryStarts nothing = HistoryStarts.of(_ -> end);
                        CompletableFuture<HistoryStarts> ofFormer = i == 0 && beganAsCopy
                                ? CompletableFuture.completedFuture(nothing)
                                : groups.toLeader(
                                                shard,
                                                Method.ASK_HISTORY_STARTS,
                                                new Address(shard, tenant.id())
                                                        .request()
                                                        .bool(false),
                                                formerDeadline)
                                        .thenApply(HistoryStarts::read)
                                        .exceptionally(thrown -> new HistoryStarts(nothing.byFeed(), mayPass(thrown)));
                        starts = starts.thenCombine(ofFormer, (later, earlier) -> later.behind(earlier, end));
                    }
                    return starts;
                });
    }

    private static boolean mayPass(Throwable thrown) {
        Failure failure = ServiceException.of(thrown).failure();
        return failure == Failure.UNAVAILABLE || failure == Failure.OVERLOADED;
    }

    CompletableFuture<ChangeSurvey.Reply> survey(ChangeSurvey survey, long deadline) {
        return groups.toLeader(survey.shard(), Method.SURVEY_CHANGES, survey.writeTo(new ByteWriter()), deadline)
                .thenApply(ChangeSurvey.Reply::read);
    }

    CompletableFuture<FeedPage> page(TenantEntry tenant, HistoryRequest request, long deadline) {
        return router.toLeader(tenant, Method.READ_HISTORY, (out, _) -> request.writeTo(out), deadline)
                .thenCompose(reply -> {
                    var end = FeedPage.End.read(reply);
                    FormerHome former = reply.optional(FormerHome::read);
                    return former != null
                            ? formerPage(tenant, request, former, deadline)
                            : CompletableFuture.completedFuture(FeedPage.read(end, reply));
                });
    }

    private CompletableFuture<FeedPage> formerPage(
            TenantEntry tenant, HistoryRequest request, FormerHome former, long deadline) {
        var body = new ReadFormerHistory(new Address(former.shard(), tenant.id()), request, former.throughPosition())
                .encode();
        return groups.toLeader(former.shard(), Method.READ_FORMER_HISTORY, body, deadline)
                .thenCompose(reply -> reply.hasMore()
                        ? CompletableFuture.completedFuture(FeedPage.read(FeedPage.End.UNKNOWN, reply))
                        : page(tenant, request.from(former.throughPosition()), deadline));
    }
}
