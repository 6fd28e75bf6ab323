package io.idgraph.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One position of a tenant's log: an event as it was saved, or with the op {@code policy} a change of policy.
 *
 * @param receivedAt null if a release before 0.3.0 saved the entry, which then says nothing of its pairs either
 * @param keyId {@code admin} for the cluster's admin key, and null for the system's own entries
 * @param linked the pairs that were not linked before it, and were after
 * @param held the same for held pairs
 */
public record LogEntry(
        long position,
        String op,
        @Nullable String id,
        @Nullable Long ts,
        List<String> identifiers,
        @Nullable Long receivedAt,
        @Nullable String keyId,
        List<List<String>> linked,
        List<List<String>> held) {}
