package io.idgraph.control.node;

import io.idgraph.control.api.Feature;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.platform.Disk;
import io.idgraph.platform.Loop;
import io.idgraph.platform.LoopIds;
import io.idgraph.platform.WholeFile;
import io.idgraph.rpc.Futures;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.io.IOException;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that the cluster's time has stepped against the monotonic clock, and records that in the catalog, since a quiet
 * tenant's log need not show it. A machine that was suspended sees the same, and so raises a false alarm.
 * A node that dates events also saves the time, to notice clocks that are set back while it is down.
 */
public final class ClockSteps {
    /** Far more than two readings of sound clocks differ, and less than {@code revert} tolerates. */
    private static final long STEP_MILLIS_MIN = 10_000;

    private static final long COMMIT_MILLIS = 10_000;

    private static final long SAVE_MILLIS = 5_000;
    private static final Logger LOG = LoggerFactory.getLogger(ClockSteps.class);

    private final Loop loop;
    private final WholeFile file;
    private final ClusterClock clock;
    private final CatalogCopy copy;
    private final ControlLink link;
    private final boolean reports;
    private OptionalLong offset = OptionalLong.empty();
    private volatile long seenUntil;
    private boolean isReporting;
    private volatile boolean hasDated;
    private long nextSaveAt = Long.MIN_VALUE;

    /** No event before the start was dated later. */
    private final long datedUntil;

    public ClockSteps(Loop loop, Disk disk, String self, ClusterClock clock, CatalogCopy copy, ControlLink link) {
        this.loop = loop;
        this.clock = clock;
        this.copy = copy;
        this.link = link;
        reports = LoopIds.isFirst(self);
        file = new WholeFile(disk, "clock");
        datedUntil = load();
    }

    private long load() {
        try {
            ByteReader saved = file.load();
            return saved == null ? 0 : saved.varint();
        } catch (IOException | MalformedException e) {
            LOG.warn("The time of the last events before this start is unreadable: {}", e.getMessage());
            return 0;
        }
    }

    /** The time has been given out for an event. Any thread. */
    void noteDating() {
        if (!hasDated) {
            hasDated = true;
        }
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
        if (offset.isEmpty() && datedUntil - time > STEP_MILLIS_MIN) {
            seenUntil = datedUntil;
        }
        offset = OptionalLong.of(time - now);
        if (hasDated
                && now >= nextSaveAt
                && Feature.SAVED_CLOCK.isOnAt(copy.catalog().level())) {
            hasDated = false;
            nextSaveAt = Long.MAX_VALUE;
            Futures.whenDone(
                    file.save(new ByteWriter().varint(time + SAVE_MILLIS).toBytes()),
                    (_, _) -> nextSaveAt = now + SAVE_MILLIS);
        }
    }
}
