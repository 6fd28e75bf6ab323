package io.idgraph.cluster.replay;

import io.idgraph.graph.state.Bars;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The horizons and floors that a tenant got after the position to which it goes back.
 *
 * @param sources oldest first
 */
public record LaterBars(long after, List<Source> sources) {
    public static final LaterBars NONE = new LaterBars(0, List.of());

    /** Hands over its pages one at a time, oldest first. */
    public interface Source {
        CompletableFuture<Void> forEach(long after, Function<Bars, CompletableFuture<?>> taker);
    }
}
