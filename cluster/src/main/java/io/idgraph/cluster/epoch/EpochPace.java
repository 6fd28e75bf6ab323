package io.idgraph.cluster.epoch;

import io.idgraph.platform.Beat;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Says when a tenant's waiting writes get their epoch. An epoch's messages and syncs cost the same however few events it
 * has. So on a busy node all tenants' epochs are drafted together, shortly before every second tick, and proposed on it.
 * A tenant that has plenty by then takes the tick between too, since one long epoch would keep the others waiting.
 */
final class EpochPace {

    private static final int TICKS_PER_EPOCH = 2;

    /** This part of a tick is left for the draft. One that takes longer is proposed as soon as it ends. */
    private static final int DRAFT_ONE_IN = 3;

    private final Loop loop;
    private final Beat beat;
    private final BooleanSupplier hasPlenty;
    private final Runnable onDue;
    private long lastBegunAt = Long.MIN_VALUE / 2;
    private Loop.@Nullable Timer wait;
    private boolean hasWaited;
    private long tickAt;

    EpochPace(Loop loop, Beat beat, BooleanSupplier hasPlenty, Runnable onDue) {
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
            long tick = period / TICKS_PER_EPOCH;
            long lead = tick / DRAFT_ONE_IN;
            long delay = period - Math.floorMod(loop.wallMillis() + lead, period);
            long latestTickAt = now + delay + lead;
            waitFor(delay > tick ? latestTickAt - tick : latestTickAt, latestTickAt, lead);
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

    /** Holds the draft of those writes back until their tick. */
    <T> CompletableFuture<T> atTick(CompletableFuture<T> draft) {
        long millis = tickAt - loop.millis();
        return millis <= 0 ? draft : draft.thenCombine(Futures.sleep(loop, millis), (found, _) -> found);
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

    private void waitFor(long nextTickAt, long latestTickAt, long lead) {
        tickAt = nextTickAt;
        wait = loop.schedule(Math.max(0, tickAt - lead - loop.millis()), () -> {
            if (tickAt == latestTickAt || hasPlenty.getAsBoolean()) {
                hasWaited = true;
                onDue.run();
            } else {
                waitFor(latestTickAt, latestTickAt, lead);
            }
        });
    }

    private long periodMillis() {
        return TICKS_PER_EPOCH * beat.tickMillis();
    }
}
