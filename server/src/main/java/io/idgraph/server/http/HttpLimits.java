package io.idgraph.server.http;

import io.idgraph.platform.system.Descriptors;

/**
 * What the listener puts up with.
 *
 * @param inFlightBytes the memory for all requests and answers in flight
 * @param idleMillis how long a connection may wait for its next request
 * @param stallMillis how long a request's head may take, and how long its body may pause
 * @param unreadMillis how long an answer may lie unread
 * @param slowestBytesPerSecond the least rate of a long body, in either direction
 */
public record HttpLimits(
        long inFlightBytes,
        int connections,
        long idleMillis,
        long stallMillis,
        long unreadMillis,
        int slowestBytesPerSecond) {
    private static final long MIB = 1 << 20;
    private static final int CONNECTIONS_MAX = 10_000;

    /** For its buffers, at worst. */
    private static final int MEMORY_BYTES_PER_CONNECTION = 256 << 10;

    /** Longer than load balancers can be set to keep theirs. Idle connections give way when room is needed. */
    private static final long IDLE_MILLIS = 70 * 60_000;

    public static HttpLimits forMemory(long memoryBytes) {
        return forNode(memoryBytes, Descriptors.FOR_CLIENTS);
    }

    static HttpLimits forNode(long memoryBytes, long descriptors) {
        long connections = Math.min(
                descriptors - Connections.OVERLAP,
                Math.clamp(memoryBytes / MEMORY_BYTES_PER_CONNECTION, 2048, CONNECTIONS_MAX));
        return new HttpLimits(
                Math.clamp(memoryBytes / 16, 48 * MIB, 512 * MIB),
                Math.clamp(connections, 8, CONNECTIONS_MAX),
                IDLE_MILLIS,
                10_000,
                60_000,
                32 * 1024);
    }

    /** Fewer than the connections, so that some can always give way to newcomers. */
    int requests() {
        return connections - connections / 8 - 1;
    }

    long transferNanos(int bytes) {
        return bytes * 1_000_000_000L / slowestBytesPerSecond;
    }

    long transferMillis(long bytes) {
        return bytes * 1000 / slowestBytesPerSecond;
    }
}
