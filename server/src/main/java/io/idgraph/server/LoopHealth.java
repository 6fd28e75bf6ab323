package io.idgraph.server;

import io.idgraph.control.api.NodeHealth;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One loop's health, except that it is ready, or has recovered, only if all of the node's loops are. */
record LoopHealth(NodeHealth own, List<NodeLoop> loops) implements NodeHealth {
    @Override
    public @Nullable String whyNotReady() {
        return loops.stream()
                .flatMap(loop -> Stream.ofNullable(loop.node().health().whyNotReady()))
                .findFirst()
                .orElse(null);
    }

    @Override
    public boolean isRecovering() {
        return loops.stream().anyMatch(loop -> loop.node().health().isRecovering());
    }

    @Override
    public boolean isStarved() {
        for (NodeLoop loop : loops) {
            if (loop.node().health().isStarved()) {
                return true;
            }
        }
        return false;
    }

    @Override
    public boolean knowsCluster() {
        return own.knowsCluster();
    }

    @Override
    public boolean isCutOff() {
        return own.isCutOff();
    }

    @Override
    public long nowMillis() {
        return own.nowMillis();
    }

    @Override
    public long roughMillis() {
        return own.roughMillis();
    }

    @Override
    public OptionalLong sureMillis() {
        return own.sureMillis();
    }
}
