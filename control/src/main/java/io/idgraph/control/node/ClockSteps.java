package io.idgraph.control.node;

import io.idgraph.control.api.Feature;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.platform.Loop;
import io.idgraph.platform.LoopIds;
import io.idgraph.rpc.Futures;
import java.util.OptionalLong;

/**
 * Notices that the cluster's time has stepped against the monotonic clock, and records that in the catalog, since a quiet
 * tenant's log need not show it. A machine that was suspended sees the same, and so raises a false alarm.
 */
public final class ClockSteps {
    /** Far more than two readings of sound clocks differ, and less than {@code revert} tolerates. */
    private static final long STEP_MILLIS_MIN = 10_000;

    private static final long COMMIT_MILLIS = 10_000;

    private final Loop loop;
    private final ClusterClock clock;
    private final CatalogCopy copy;
    private final ControlLink link;
    private final boolean reports;
    private OptionalLong offset = OptionalLong.empty();
    private volatile long seenUntil;
    private boolean isReporting;

    public ClockSteps(Loop loop, String self, ClusterClock clock, CatalogCopy copy, ControlLink link) {
        this.loop = loop;
        this.clock = clock;
        this.copy = copy;
        this.link = link;
        reports = LoopIds.isFirst(self);
    }

    /** The latest time that clocks which were set since can have given, or 0. Any thread. */
    public long timesInDoubtUntil() {
        return Math.max(seenUntil, copy.catalog().timesInDoubtUntil());
    }

    public void tick() {
        clock.sureMillis().ifPresent(this::follow);
        Catalog catalog = copy.catalog();
        if (reports
                && !isReporting
                && seenUntil > catalog.timesInDoubtUntil()
                && Feature.CLOCK_STEPS.isOnAt(catalog.level())) {
            isReporting = true;
            Futures.whenDone(
                    link.commit(loop.millis() + COMMIT_MILLIS, new Change.ClocksSet(seenUntil)),
                    (_, _) -> isReporting = false);
        }
    }

    /** Clocks that were fast have given times that are still to come. */
    private void follow(long time) {
        long now = loop.millis();
        long expected = now + offset.orElse(time - now);
        if (Math.abs(time - expected) > STEP_MILLIS_MIN) {
            seenUntil = Math.max(seenUntil, Math.max(time, expected));
        }
        offset = OptionalLong.of(time - now);
    }
}
