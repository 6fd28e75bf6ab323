package io.idgraph.testkit.history;

/** Who made a call, and when it began and ended, in nanoseconds on a clock that all clients share. */
public record Span(int client, long startNanos, long endNanos) {}
