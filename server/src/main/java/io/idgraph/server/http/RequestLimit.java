package io.idgraph.server.http;

import io.idgraph.rpc.TimeLimit;

record RequestLimit(HttpConnection connection, long sinceNanos, long millis, boolean endsWithClient, boolean isDated)
        implements TimeLimit {
    @Override
    public long millisLeft() {
        return endsWithClient && connection.hasClientLeft()
                ? -1
                : millis + Math.floorDiv(sinceNanos - connection.loop().nanoTime(), 1_000_000);
    }

    @Override
    public long ageMillis() {
        return (connection.loop().nanoTime() - sinceNanos) / 1_000_000;
    }
}
