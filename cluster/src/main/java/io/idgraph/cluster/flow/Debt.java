package io.idgraph.cluster.flow;

import io.idgraph.control.api.Feature;

/**
 * How far a shard's writes are ahead of the pace at which a replica that it needs catches up. The shard withholds credit
 * for as long, so its gateways' rate falls until the debt stops growing. Nothing is delayed at the leader: a write that
 * waited there could be saved after its sender had given up.
 */
public record Debt(long millis) {
    public static final Debt NONE = new Debt(0);

    /** So much slows only the doors, where nothing has been parsed yet. */
    static final long FREE_MILLIS = 500;

    private static final long WITHHELD_MILLIS_MAX = 10_000;

    /** Gateways keep the debt below this, unless they are very many. */
    private static final long GRANTS_FAIL_MILLIS = 6_000;

    private static final int LARGEST_PART_BYTES = 64 << 10;
    private static final int QUIET_PART_BYTES = 256;
    private static final int URGENT_PART_BYTES = 4 << 10;
    private static final long HALVING_MILLIS = 500;

    /** Whether tenants that write to the shard through their homes must be slowed too. */
    public boolean isFelt() {
        return millis > FREE_MILLIS;
    }

    public Debt orMore(Debt other) {
        return other.millis > millis ? other : this;
    }

    /**
     * The leader's last defence, and its only one at a level without grants. The deeper the debt, the smaller the parts
     * that it takes, since busy tenants send large ones.
     */
    public boolean allows(int partBytes, boolean hasLinks, int level) {
        long excessMillis = millis - (Feature.SHARD_GRANTS.isOnAt(level) ? GRANTS_FAIL_MILLIS : FREE_MILLIS);
        return excessMillis <= 0
                || partBytes <= (hasLinks ? QUIET_PART_BYTES : URGENT_PART_BYTES)
                || partBytes <= LARGEST_PART_BYTES >> Math.min(Integer.SIZE - 1, excessMillis / HALVING_MILLIS);
    }

    long withheldMillis() {
        return Math.min(millis, WITHHELD_MILLIS_MAX);
    }
}
