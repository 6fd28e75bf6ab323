package io.idgraph.cluster.flow;

import io.idgraph.rpc.Failure;
import org.jspecify.annotations.Nullable;

/** Hears of a request's events as they end, without waiting for the slowest. */
public interface WriteProgress {
    WriteProgress UNHEARD = (_, _, _) -> {};

    /**
     * Some of the write's events have ended.
     *
     * Hears that so many events have ended.
     *
     * @param failure null if they are saved
     * @param withheldMillis how much later their shard returns their credit
     */
    void ended(int events, @Nullable Failure failure, long withheldMillis);
}
