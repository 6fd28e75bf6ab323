package io.idgraph.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One position of a tenant's log: an event as it was saved, or a change of policy.
 *
 * @param receivedAt in epoch milliseconds. Null for the cluster's own entries, and for those from before release 0.5.0
 * @param keyId {@code admin} for the cluster's admin key, and null where the time is
 * @param linked the pairs that it newly linked
 * @param held the pairs that it newly held
 * @param wereHeld those of {@code linked} that were held until then
 * @param wereCut those of {@code wereHeld} that had been linked until a block cut them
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
        List<List<String>> held,
        List<List<String>> wereHeld,
        List<List<String>> wereCut) {}
