package io.idgraph.server;

import io.idgraph.control.api.NodeHealth;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One loop's health. It is ready only if all are, since the node's port leads to any of them. */
record LoopHealth(NodeHealth own, List<NodeHealth> all) implements NodeHealth {
    @Override
    public @Nullable String whyNotReady() {
        return all.stream()
                .map(NodeHealth::whyNotReady)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    @Override
    public boolean isStarting() {
        return own.isStarting();
    }

    @Override
    public boolean isCutOff() {
        return own.isCutOff();
    }

    @Override
    public long nowMillis() {
        return own.nowMillis();
    }
}
