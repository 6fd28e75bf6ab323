package io.idgraph.graph.result;

/**
 * What a held pair's record said after an event, apart from its times and positions. An outcome keeps it in a byte, so that
 * a salvage need not guess. Releases before 0.4.0 kept only the reason.
 */
public record HoldTraits(HoldReason reason, Trust trust, boolean wasLinked, boolean partedAPerson, boolean reserves) {
    private static final HoldReason[] REASONS = HoldReason.values();
    private static final Trust[] TRUSTS = Trust.values();

    private static final int REASON_MASK = 7;
    private static final int WAS_LINKED = 8;
    private static final int PARTED_A_PERSON = 16;
    private static final int RESERVES = 32;
    private static final int TRUST_SHIFT = 6;

    static HoldTraits of(int code) {
        return new HoldTraits(
                REASONS[code & REASON_MASK],
                TRUSTS[code >> TRUST_SHIFT],
                (code & WAS_LINKED) != 0,
                (code & PARTED_A_PERSON) != 0,
                (code & RESERVES) != 0);
    }

    int code() {
        return reason.ordinal()
                | (wasLinked ? WAS_LINKED : 0)
                | (partedAPerson ? PARTED_A_PERSON : 0)
                | (reserves ? RESERVES : 0)
                | trust.ordinal() << TRUST_SHIFT;
    }
}
