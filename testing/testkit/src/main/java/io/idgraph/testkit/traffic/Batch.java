package io.idgraph.testkit.traffic;

import java.util.List;

/**
 * One request's events, and the identifiers to look up once it is acknowledged.
 *
 * @param events JSON Lines
 */
public record Batch(String tenant, byte[] events, int eventCount, List<String> lookups) {}
