package io.idgraph.client;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An event's net effect on profiles.
 *
 * @param kind {@code created}, {@code grown}, {@code merged}, {@code split}, {@code shrunk} or {@code ended}. A newer
 *     cluster may have more, so a mirror should go by the other fields
 * @param moved the new profile ID of each identifier that is new or whose ID changed
 * @param removed the identifiers that a mirror should drop: those erased or expired, and hashed emails whose addresses
 *     are now under {@code moved}
 * @param redirects if the profile lost members, each older ID that now leads elsewhere, or to null if it is gone
 */
public record Change(
        long position,
        String kind,
        List<String> from,
        List<String> to,
        Map<String, String> moved,
        List<String> removed,
        Map<String, @Nullable String> redirects) {}
