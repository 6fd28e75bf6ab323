package io.idgraph.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a tenant keeps on one person.
 *
 * @param profileId null for an identifier that has only a block or retractions
 * @param retracted empty until an upgrade from 0.5.0 is finalized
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
        boolean truncated,
        List<Retraction> retracted) {
    /** Without the retractions. */
    public Subject(
            @Nullable String profileId,
            long asOf,
            int size,
            List<String> identifiers,
            List<Link> links,
            List<Result.HeldPair> held,
            List<String> blocked,
            boolean truncated) {
        this(profileId, asOf, size, identifiers, links, held, blocked, truncated, List.of());
    }

    /** Two identifiers that an unlink has parted. */
    public record Retraction(List<String> pair) {}

    /** The time is when the two were last seen together */
    public record Link(List<String> pair, @Nullable Long ts) {}
}
