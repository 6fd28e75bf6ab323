package io.idgraph.client;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An event's net effect on profiles.
 *
 * @param kind {@code created}, {@code grown}, {@code merged}, {@code split}, {@code shrunk} or {@code ended}
 * @param moved the new profile ID of each identifier that is new or whose ID changed
 * @param removed what a mirror should drop: expired identifiers, and hashed emails whose addresses are now under {@code moved}
 * @param redirects where each ID leads that a split or removal has led elsewhere, or null if it has ended
 */
public record Change(
        long position,
        String kind,
        List<String> from,
        List<String> to,
        Map<String, String> moved,
        List<String> removed,
        Map<String, @Nullable String> redirects) {}
