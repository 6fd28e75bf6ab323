package io.idgraph.cluster.gateway;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.cluster.slice.InquiryRunner;
import io.idgraph.cluster.slice.SliceQuestions;
import io.idgraph.cluster.state.View;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.query.ReadPlanner;
import io.idgraph.graph.table.Keys;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads one tenant. A whole tenant's home answers in one call. For a spread one the home gives only a view, and this
 * node asks the slices. Slices keep no old versions, so a read that meets a later change starts again; one that keeps
 * meeting them is answered by the home in a pause between epochs.
 */
final class TenantReader {
    private static final int TRIES_BEFORE_PAUSING_WRITES = 3;
    private static final long OLDER_VIEW_AFTER_MILLIS = 15;

    private final Loop loop;
    private final HomeRouter router;
    private final SliceQuestions questions;
    private final TenantEntry tenant;
    private final Keys keys;
    private final SharedViews sharedViews;

    /** Null while the tenant is believed to be whole. */
    private @Nullable View lastView;

    TenantReader(Loop loop, HomeRouter router, SliceQuestions questions, TenantEntry tenant) {
        this.loop = loop;
        this.router = router;
        this.questions = questions;
        this.tenant = tenant;
        keys = new Keys(tenant.seed());
        sharedViews = new SharedViews(loop, router, tenant);
    }

    Keys keys() {
        return keys;
    }

    <R> CompletableFuture<R> read(Query<R> query, long atLeast, long deadline) {
        return attempt(query, atLeast, deadline, 1);
    }

    private <R> CompletableFuture<R> attempt(Query<R> query, long atLeast, long deadline, int tries) {
        CompletableFuture<R> result;
        if (tries > TRIES_BEFORE_PAUSING_WRITES) {
            result = readExclusively(query, deadline);
        } else if (tries == 1 && atLeast == IdentityService.LATEST && lastView != null) {
            // Only at first: a shared view may take a whole call's time, which a later try no longer has.
            result = sharedViews
                    .fetch(query.identifierKeys(keys))
                    .thenCompose(view ->
                            view == null ? askHome(query, atLeast, deadline) : askSlices(query, view, deadline));
        } else {
            result = askHome(query, atLeast, deadline);
        }
        return result.exceptionallyCompose(thrown -> {
            var error = ServiceException.of(thrown);
            if (error.failure() != Failure.OVERTAKEN && error.failure() != Failure.HOME_MOVED) {
                return CompletableFuture.failedFuture(error);
            }
            return loop.millis() < deadline
                    ? Futures.sleep(loop, tries - 1).thenCompose(_ -> attempt(query, atLeast, deadline, tries + 1))
                    : ServiceException.failed(Failure.UNAVAILABLE, "the profiles kept changing during the read");
        });
    }

    /** The earlier tries got a view at the least position, so the leader is there too. */
    private <R> CompletableFuture<R> readExclusively(Query<R> query, long deadline) {
        return router.toLeader(tenant, Method.READ_EXCLUSIVELY, (out, _) -> query.writeTo(out), deadline)
                .thenApply(query::readResult);
    }

    private <R> CompletableFuture<R> askHome(Query<R> query, long atLeast, long deadline) {
        View known = lastView;
        long placedEpochKnown = known == null ? View.NO_PLACEMENT_KNOWN : known.placedEpoch();
        HomeRouter.Body body = (out, _) -> query.writeTo(out.zigzag(atLeast).zigzag(placedEpochKnown));
        return router.call(tenant, Method.READ, body, atLeast, deadline).thenCompose(reply -> {
            Views views = readViews(reply, known);
            return views != null
                    ? askSlices(query, views, deadline)
                    : CompletableFuture.completedFuture(query.readResult(reply));
        });
    }

    private <R> CompletableFuture<R> askSlices(Query<R> query, Views views, long deadline) {
        CompletableFuture<R> result = askSlices(query, views.newest(), deadline);
        View older = views.older();
        if (older != null && !result.isDone()) {
            Loop.Timer fallback = loop.schedule(
                    OLDER_VIEW_AFTER_MILLIS,
                    () -> askSlices(query, older, deadline).thenAccept(result::complete));
            result.whenComplete((_, _) -> fallback.cancel());
        }
        return result;
    }

    private <R> CompletableFuture<R> askSlices(Query<R> query, View view, long deadline) {
        var inquiry = query.open(new ReadPlanner(keys, view.placement(), view.position()));
        return InquiryRunner.run(inquiry, questions.forReader(router.lastKnown(tenant), view, deadline));
    }

    private @Nullable Views readViews(ByteReader reply, @Nullable View known) {
        if (reply.bool()) {
            lastView = null;
            return null;
        }
        View newest = View.read(reply, known);
        lastView = newest;
        return new Views(newest, reply.optional(in -> View.read(in, newest)));
    }

    private record Views(View newest, @Nullable View older) {}
}
