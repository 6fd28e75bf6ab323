package io.idgraph.control.node;

import io.idgraph.rpc.Calls;

/**
 * Keeps a node that was retired behind a cut from using the keys revoked since. To that node the cut looks like an outage
 * of the control group, in which keys must work. So it only marks its calls, and those who know better refuse them.
 */
public final class RetiredCallers implements Calls.Membership {
    /** Outlasts every request whose key was taken in doubt. */
    private static final int TICKS_MARKED = 100;

    private final CatalogCopy copy;
    private final Heartbeats heartbeats;
    private int ticksLeft;

    public RetiredCallers(CatalogCopy copy, Heartbeats heartbeats) {
        this.copy = copy;
        this.heartbeats = heartbeats;
    }

    /** To be called ten times a second. */
    public void tick() {
        boolean trustsOldCopy = heartbeats.firstContact().isDone() && !copy.isOutsider() && !heartbeats.isAnswered();
        ticksLeft = trustsOldCopy ? TICKS_MARKED : Math.max(0, ticksLeft - 1);
    }

    @Override
    public boolean isInDoubt() {
        return ticksLeft > 0;
    }

    @Override
    public boolean hasLeft(String node) {
        return copy.catalog().isRetired(node);
    }
}
