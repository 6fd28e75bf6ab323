package io.idgraph.server.http;

import io.idgraph.rpc.TimeLimit;
import org.jspecify.annotations.Nullable;

/** @param endsWith null if the request goes on without its client */
record RequestLimit(long sinceNanos, long millis, @Nullable HttpConnection endsWith) implements TimeLimit {
    @Override
    public long millisLeft() {
        return endsWith != null && endsWith.hasClientLeft()
                ? -1
                : millis + Math.floorDiv(sinceNanos - System.nanoTime(), 1_000_000);
    }

    @Override
    public long ageMillis() {
        return (System.nanoTime() - sinceNanos) / 1_000_000;
    }
}
