package io.idgraph.cluster.gateway;

import io.idgraph.graph.answer.RetractionPage;
import io.idgraph.graph.answer.Subject;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** Reads page after page of retracted pairs, until the table or the time ends. */
record RetractionWalk(Loop loop, long untilMillis, LongFunction<CompletableFuture<RetractionPage>> pageFrom) {
    /** Well within a call's usual time limit. */
    static final long MILLIS_MAX = 2_000;

    private static final long REST_MILLIS = 10;

    CompletableFuture<RetractionPage> after(RetractionPage found) {
        return found.isLast() || loop.millis() >= untilMillis || found.pairs().size() >= Subject.HELD_MAX
                ? CompletableFuture.completedFuture(found)
                : withNextPage(found).thenCompose(this::after);
    }

    /** A walk soon uses up its tenant's share of long reads by itself. */
    private CompletableFuture<RetractionPage> withNextPage(RetractionPage found) {
        return pageFrom.apply(found.nextKey())
                .thenApply(found::followedBy)
                .exceptionallyCompose(thrown -> ServiceException.of(thrown).failure() == Failure.OVERLOADED
                        ? Futures.sleep(loop, REST_MILLIS).thenApply(_ -> found)
                        : CompletableFuture.failedFuture(thrown));
    }
}
