package io.idgraph.cluster.epoch;

import io.idgraph.platform.GroupCommit;
import io.idgraph.platform.Loop;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Says when a tenant's waiting writes get their epoch. An epoch's messages and syncs cost the same however few events it
 * has. So on a busy node all tenants' epochs are drafted together, shortly before the collectors' tick.
 * A tenant that has plenty half way there has an epoch then too, since one long epoch would keep the others waiting.
 */
final class EpochPace {

    /** Drafts begin so early that epochs do not queue behind the collectors' writes, and their write sets can join those. */
    private static final int LEADS_PER_PERIOD = 3;

    private final Loop loop;
    private final GroupCommit beat;
    private final BooleanSupplier hasPlenty;
    private final Runnable onDue;
    private long lastBegunAt = Long.MIN_VALUE / 2;
    private Loop.@Nullable Timer wait;
    private boolean hasWaited;

    EpochPace(Loop loop, GroupCommit beat, BooleanSupplier hasPlenty, Runnable onDue) {
        this.loop = loop;
        this.beat = beat;
        this.hasPlenty = hasPlenty;
        this.onDue = onDue;
    }

    /** To be asked while writes wait. If they are not, {@code onDue} hears when they are. The first after a lull is at once. */
    boolean isDue() {
        long now = loop.millis();
        long period = periodMillis();
        if (wait == null && now - lastBegunAt < 2 * period) {
            long half = period / 2;
            long delay = period - Math.floorMod(loop.wallMillis() + period / LEADS_PER_PERIOD, period);
            wait = delay <= half
                    ? loop.schedule(delay, this::fallDue)
                    : loop.schedule(delay - half, () -> fallDueBy(now + delay));
        }
        return wait == null || hasWaited;
    }

    /** Whether writes are being gathered at all. */
    boolean gathers() {
        return periodMillis() > 0;
    }

    /** Whether the writes that are due have waited for a tick. */
    boolean hasWaited() {
        return hasWaited;
    }

    /** Every write that was waiting is in an epoch. */
    void allBegun() {
        lastBegunAt = loop.millis();
        hasWaited = false;
        if (wait != null) {
            wait.cancel();
            wait = null;
        }
    }

    private void fallDueBy(long latest) {
        if (hasPlenty.getAsBoolean()) {
            fallDue();
        } else {
            wait = loop.schedule(Math.max(0, latest - loop.millis()), this::fallDue);
        }
    }

    private void fallDue() {
        hasWaited = true;
        onDue.run();
    }

    private long periodMillis() {
        return beat.collectorsTickMillis();
    }
}
