package io.idgraph.cluster.gateway;

import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.slice.ReadPoint;
import io.idgraph.cluster.state.Publication;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * What this node has heard from a spread tenant's home, so that {@code at_least} reads need not ask it.
 *
 * <p>A <i>proof</i> is a publication that lacked nothing committed at some moment of this node's clock. A read's
 * {@code as_of} may not be below that of a recent proof. It takes the one before last: clients pass that {@code as_of}
 * on to other nodes, and by then they and their slices have all got there.
 *
 * <p>Only the loop changes it, but any thread may read it. Each of its parts is true by itself, so they need not change together.
 */
final class KnownViews {
    /** By epoch first, since a home that has lost entries goes back in position until its next one. */
    private static final Comparator<Publication> IN_ORDER = Comparator.<Publication>comparingLong(
                    publication -> publication.view().epoch())
            .thenComparingLong(Publication::position);

    private record Proof(Publication publication, long freshAt) {}

    private volatile @Nullable Proof settled;
    private volatile @Nullable Proof newest;

    /** The furthest of all, which need not be a proof. */
    private volatile @Nullable Publication furthest;

    /** Null unless the tenant is known to be spread. */
    @Nullable
    Publication furthest() {
        return furthest;
    }

    void addProof(Publication publication, long freshAt) {
        if (newest == null || freshAt > newest.freshAt()) {
            settled = newest;
            newest = new Proof(publication, freshAt);
        }
        add(publication);
    }

    void add(Publication publication) {
        if (furthest == null || IN_ORDER.compare(publication, furthest) > 0) {
            furthest = publication;
        }
    }

    void clear() {
        settled = null;
        newest = null;
        furthest = null;
    }

    /** Null without a recent proof. */
    @Nullable
    ReadPoint pointFor(long atLeast, long nowMillis) {
        ReadPoint proven = provenPointFor(atLeast, nowMillis);
        return proven == null
                ? null
                : new ReadPoint(oldestReaching(proven.position(), proven.publication()), proven.position(), false);
    }

    /** The same, with no view but the proof's. */
    @Nullable
    ReadPoint provenPointFor(long atLeast, long nowMillis) {
        Proof older = settled;
        Proof proof = isRecent(older, nowMillis) && hasCurrentPlacement(older) ? older : newest;
        return proof == null || !isRecent(proof, nowMillis)
                ? null
                : new ReadPoint(
                        proof.publication(),
                        Math.max(atLeast, proof.publication().position()),
                        false);
    }

    /** If none is that far, the slices' own write sets may be. */
    private Publication oldestReaching(long position, Publication proof) {
        if (proof.position() >= position) {
            return proof;
        }
        Proof newer = newest;
        if (newer != null && newer.publication().position() >= position) {
            return newer.publication();
        }
        Publication last = furthest;
        return last != null && last.position() >= position ? last : proof;
    }

    private boolean hasCurrentPlacement(@Nullable Proof proof) {
        return proof != null && Publication.placedEpochOf(proof.publication()) == Publication.placedEpochOf(furthest);
    }

    private static boolean isRecent(@Nullable Proof proof, long nowMillis) {
        return proof != null && proof.freshAt() >= nowMillis - TenantReplica.STALE_MILLIS_MAX;
    }
}
