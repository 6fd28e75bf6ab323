package io.idgraph.client;

import java.util.List;
import java.util.Map;

/**
 * What each tenant has used.
 *
 * @param unavailable the tenants that could not be counted just now
 */
public record Usage(Map<String, Counts> tenants, List<String> unavailable) {
    /** Events and lookups are totals so far. The bytes are the memory of one replica. */
    public record Counts(long events, long lookups, long identifiers, long profiles, long bytes) {}
}
