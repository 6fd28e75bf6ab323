package io.idgraph.cluster.flow;

import org.jspecify.annotations.Nullable;

/** Finds the tenant that has lately sent more than all others together, by Boyer and Moore's vote. */
final class Majority {
    private @Nullable String candidate;
    private long lead;

    /** The lead is bounded, or it would outlast its flood. */
    void count(String tenant, long ownBytes, long otherBytes, long leadMax) {
        if (lead == 0) {
            candidate = tenant;
        }
        lead = Math.clamp(lead + (tenant.equals(candidate) ? ownBytes : -ownBytes) - otherBytes, 0, leadMax);
    }

    @Nullable
    String candidate() {
        return candidate;
    }

    boolean leadsBy(String tenant, long bytes) {
        return lead > bytes && tenant.equals(candidate);
    }
}
