package io.idgraph.graph.query;

import org.jspecify.annotations.Nullable;

/**
 * What has been learnt of one identifier, and the positions for which that is proven.
 *
 * <p>Slices keep no history, and each may be at a different position after the one a read is for. But a profile record
 * proves its members from its version up to where its slice is, and absence from the index proves absence
 * back to the tenant's last removal.
 */
public final class Finding<D> {
    private @Nullable D detail;
    private long from;
    private long to;
    private boolean slicesDisagree;

    /** What was asked about the identifier's profile, or null if it was not found. */
    @Nullable
    public D detail() {
        return detail;
    }

    /** False if the identifier may exist, but moved while it was being looked for. */
    public boolean isProven() {
        return detail != null || !slicesDisagree;
    }

    /** The first position at which the finding is known to hold. */
    long from() {
        return from;
    }

    /** The last such position. Whatever else the detail tells of the profile is exact only there. */
    long to() {
        return to;
    }

    Finding<D> requireProven() {
        if (!isProven()) {
            throw new OvertakenException();
        }
        return this;
    }

    void indexRead(long exactAt) {
        to = exactAt;
    }

    void found(D foundDetail, long since, long exactAt) {
        // Two candidates can both hold the identifier if it moved between them. Either is a proof.
        detail = foundDetail;
        from = since;
        to = exactAt;
    }

    /** A candidate without the identifier is a mere hash collision only if it was read at the index's own position. */
    void notInCandidate(long exactAt) {
        slicesDisagree |= detail == null && exactAt != to;
    }
}
