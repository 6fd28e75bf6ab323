package io.idgraph.cluster.api;

import io.idgraph.rpc.Failure;
import org.jspecify.annotations.Nullable;

/** Hears of a request's events as they end, without waiting for the slowest. */
public interface WriteProgress {
    WriteProgress UNHEARD = (_, _) -> {};

    /** The failure is null if they are saved. */
    void ended(int events, @Nullable Failure failure);

    /** A node that has answered cannot keep up with what is committed. */
    default void nodeIsBehind() {}
}
