package io.idgraph.control.node;

import io.idgraph.control.api.NodeInfo;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.message.ControlRequest;
import io.idgraph.platform.Loop;
import io.idgraph.platform.LoopIds;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One attempt to raise the cluster's level. */
record Finalization(Loop loop, CatalogCopy copy, ControlLink link, long deadline) {
    CompletableFuture<Integer> run() {
        return link.refresh(deadline).thenCompose(_ -> {
            int present = copy.catalog().level();
            int newest = copy.catalog()
                    .members()
                    .mapToInt(member -> member.levels().newest())
                    .reduce(present, Math::max);
            return newest == present ? CompletableFuture.completedFuture(present) : raiseTo(newest);
        });
    }

    /** Each member is asked too, since one that is down may come back with another release than the catalog has. */
    private CompletableFuture<Integer> raiseTo(int level) {
        requireNoOlderRelease(level);
        return link.spread(link.members(), ControlRequest.SUPPORTS_LEVEL, out -> out.varint(level), endOfSpread())
                .thenCompose(silent -> {
                    requireNone(
                            silent,
                            level,
                            "have not confirmed that they can follow: %s. Start them with the new release");
                    return link.commit(deadline, new Change.LevelRaised(level));
                })
                .thenCompose(_ -> {
                    if (copy.catalog().level() < level) {
                        requireNoOlderRelease(level);
                        throw new ServiceException(Failure.UNAVAILABLE, "a node changed its release during the call");
                    }
                    return link.spread(link.members(), ControlRequest.CATCH_UP, _ -> {}, endOfSpread());
                })
                .thenApply(_ -> level);
    }

    private long endOfSpread() {
        return Math.min(loop.millis() + ControlLink.SPREAD_MILLIS, deadline);
    }

    private void requireNoOlderRelease(int level) {
        List<String> loops = copy.catalog()
                .members()
                .filter(member -> !member.levels().contains(level))
                .map(NodeInfo::id)
                .toList();
        requireNone(LoopIds.nodesOf(loops), level, "run an older release: %s. Upgrade them");
    }

    private static void requireNone(List<String> nodes, int level, String trouble) {
        if (!nodes.isEmpty()) {
            throw new ServiceException(
                    Failure.CONFLICT,
                    "the cluster cannot go to level " + level + ", since some nodes "
                            + trouble.formatted(String.join(", ", nodes)) + ", or decommission them");
        }
    }
}
