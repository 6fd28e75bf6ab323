package io.idgraph.server.http;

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

    public static HttpLimits forMemory(long memoryBytes) {
        return new HttpLimits(
                Math.clamp(memoryBytes / 16, 48 * MIB, 512 * MIB), 10_000, 120_000, 10_000, 60_000, 32 * 1024);
    }

    long transferMillis(long bytes) {
        return bytes * 1000 / slowestBytesPerSecond;
    }
}
