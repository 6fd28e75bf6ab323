package io.idgraph.cluster.api;

import io.idgraph.rpc.Failure;
import org.jspecify.annotations.Nullable;

/** Hears of a request's events as they end, without waiting for the slowest. */
public interface WriteProgress {
    WriteProgress UNHEARD = (_, _) -> {};

    /** The failure is null if they are saved. */
    void ended(int events, @Nullable Failure failure);

    /** No follower of a shard that has answered keeps up with what is committed. */
    default void nodeIsBehind() {}
}
