package io.idgraph.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One person, as far as the links show.
 *
 * @param version the position of the last event that changed its members
 * @param identifiers its members; empty unless they were asked for
 * @param redirectedFrom the merged-away ID that was asked for
 * @param formerIds the IDs that redirect to it; empty except in an export
 */
public record Profile(
        String profileId,
        long version,
        long asOf,
        int size,
        List<String> identifiers,
        @Nullable String redirectedFrom,
        List<String> formerIds) {}
