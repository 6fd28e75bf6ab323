package io.idgraph.graph.profile;

import org.jspecify.annotations.Nullable;

/**
 * Keeps a profile's {@link PartingWeight}, which includes its twin's. Weighing visits every pair, so it goes in steps,
 * and is due only once a share of them has changed. The profile may change between steps, which makes it due again.
 */
public final class Weighing {
    private static final int DUE_ABOVE_ONE_IN = 32;

    private final IdentifierList members;
    private final Edges edges;
    private PartingWeight weight = new PartingWeight();
    private long changesWeighed;
    private @Nullable Pass pass;

    Weighing(IdentifierList members, Edges edges) {
        this.members = members;
        this.edges = edges;
    }

    /** By the last pass that has ended. */
    public PartingWeight weight() {
        return weight;
    }

    public boolean isDue() {
        return edges.changes() - changesWeighed > edges.size() / DUE_ABOVE_ONE_IN;
    }

    /** Looks at up to so many pairs and members. Returns how many were to spare if that ends a pass, and else -1. */
    public int advance(int items) {
        Pass current = pass == null || pass.isOutdated() ? new Pass() : pass;
        int spare = current.advance(items);
        pass = spare < 0 ? current : null;
        if (spare >= 0) {
            weight = current.sum;
            changesWeighed = current.changesAtStart;
        }
        return spare;
    }

    private final class Pass {
        final long changesAtStart = edges.changes();
        final PartingWeight sum = new PartingWeight();
        private final int numbering = edges.numbering();
        private final int edgeSlots = edges.slots();
        private final int[] degrees = new int[members.slots()];
        private final int[] partnerBytes = new int[members.slots()];
        private int edge;
        private int member;

        boolean isOutdated() {
            return numbering != edges.numbering();
        }

        int advance(int items) {
            int left = items;
            for (; left > 0 && edge < edgeSlots; left--, edge++) {
                if (!edges.isHole(edge)) {
                    count(edges.low(edge), edges.high(edge));
                    count(edges.high(edge), edges.low(edge));
                }
            }
            for (; left > 0 && member < degrees.length; left--, member++) {
                sum.addMember(members.length(member), degrees[member], partnerBytes[member]);
            }
            return edge == edgeSlots && member == degrees.length ? left : -1;
        }

        private void count(int end, int partner) {
            degrees[end]++;
            partnerBytes[end] += members.length(partner);
        }
    }
}
