package io.idgraph.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a tenant keeps on one person.
 *
 * @param profileId null for an identifier that is blocked and was never seen
 * @param truncated whether the lists are only a part
 */
public record Subject(
        @Nullable String profileId,
        long asOf,
        int size,
        List<String> identifiers,
        List<Link> links,
        List<Result.HeldPair> held,
        List<String> blocked,
        boolean truncated) {
    /** The time is when the two were last seen together */
    public record Link(List<String> pair, @Nullable Long ts) {}
}
