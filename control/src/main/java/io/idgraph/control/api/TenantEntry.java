package io.idgraph.control.api;

import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the control group knows of a tenant. Only its ID, name, seed, lineage and quota are facts. The rest is a
 * hint and a wish: the home's own log says where the tenant's data is, and the home works towards the wish.
 *
 * @param seed the secret that keys the tenant's hashes. Restored copies share it
 * @param home a shard that is, or once was, the home; a former home names its successor
 */
public record TenantEntry(
        int id,
        String name,
        long seed,
        TenantLineage lineage,
        int home,
        int wantedHome,
        List<Integer> wantedShards,
        Quota quota) {
    /** Ends a stand-in's name. No other name can have it. */
    public static final String STAND_IN_SUFFIX = "~";

    private static final long HISTORY_BITS = (1 << 24) - 1;

    /** For a tenant that was never restored. */
    public TenantEntry(int id, String name, long seed, int home, int wantedHome, List<Integer> wantedShards) {
        this(id, name, seed, TenantLineage.ofSeed(seed), home, wantedHome, wantedShards);
    }

    /** For a tenant without a quota. */
    public TenantEntry(
            int id,
            String name,
            long seed,
            TenantLineage lineage,
            int home,
            int wantedHome,
            List<Integer> wantedShards) {
        this(id, name, seed, lineage, home, wantedHome, wantedShards, Quota.NONE);
    }

    public TenantEntry withQuota(Quota other) {
        return new TenantEntry(id, name, seed, lineage, home, wantedHome, wantedShards, other);
    }

    /** The name that it has, or that it is to take. */
    public String clientName() {
        return isStandIn() ? name.substring(0, name.length() - STAND_IN_SUFFIX.length()) : name;
    }

    /** This stand-in, once it has taken the name. */
    public TenantEntry opened() {
        return new TenantEntry(id, clientName(), seed, lineage, home, wantedHome, wantedShards, quota);
    }

    /** Whether it is being built by a restore or a recovery. Clients cannot reach it, and it is left where it is. */
    public boolean isStandIn() {
        return name.endsWith(STAND_IN_SUFFIX);
    }

    /**
     * These records under a name of their own. Another tenant may go on with the lineage, so they get a child of it.
     *
     * @param history tells it from the child that another restore of the same backup has made
     */
    public TenantEntry listedAsLost(String lostName, long history) {
        return new TenantEntry(
                id,
                lostName,
                seed,
                lineage.child(lostLineage(lostName) ^ (history & HISTORY_BITS)),
                home,
                wantedHome,
                wantedShards);
    }

    /** It stays so through recoveries. */
    public boolean isListedAsLost() {
        return ((lineage.id() ^ lostLineage(name)) & ~HISTORY_BITS) == 0;
    }

    private long lostLineage(String lostName) {
        return KeyHash.of(lostName + seed).first();
    }

    /** Whether all of it is on this shard, as far as is known, and is to stay there. */
    public boolean isSettledOn(int shard) {
        return home == shard && wantedHome == shard && isMeantToBeWhole();
    }

    /** Whether its only slice should be on its home. */
    public boolean isMeantToBeWhole() {
        return wantedShards.size() == 1 && wantedShards.getFirst() == home;
    }

    /** For a call that has looked its tenant's name up again. Null means that it had not found any. */
    public TenantEntry requireSameAs(@Nullable TenantEntry meant) {
        if (meant != null && !lineage.equals(meant.lineage)) {
            throw new ServiceException(
                    Failure.UNAVAILABLE, "the tenant " + name + " was deleted, and another has its name now");
        }
        return this;
    }
}
