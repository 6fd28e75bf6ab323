package io.idgraph.cluster.epoch;

import io.idgraph.graph.epoch.EpochPlan;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the epochs of events that a node has begun. Any thread may read it. */
public final class EpochCounts {
    private final AtomicLong epochs = new AtomicLong();
    private final AtomicLong gathered = new AtomicLong();
    private final AtomicLong early = new AtomicLong();
    private final AtomicLong caughtUp = new AtomicLong();
    private final AtomicLong sentEarly = new AtomicLong();
    private final AtomicLong knownRepeats = new AtomicLong();
    private final AtomicLong events = new AtomicLong();
    private final AtomicLong settledRepeats = new AtomicLong();

    public long epochs() {
        return epochs.get();
    }

    /** Those whose writes had waited for a tick. */
    public long gathered() {
        return gathered.get();
    }

    /** Those that did not wait for the delivery of an epoch that had run. */
    public long early() {
        return early.get();
    }

    /** Those that the leader caught up for all replicas. */
    public long caughtUp() {
        return caughtUp.get();
    }

    /** Those whose delivery overlapped with the one before. */
    public long sentEarly() {
        return sentEarly.get();
    }

    public long events() {
        return events.get();
    }

    public long settledRepeats() {
        return settledRepeats.get();
    }

    /** Links that no slice was asked about. */
    public long knownRepeats() {
        return knownRepeats.get();
    }

    void screened(int known) {
        knownRepeats.addAndGet(known);
    }

    void drafted(boolean wasGathered, boolean isEarly) {
        epochs.incrementAndGet();
        gathered.addAndGet(wasGathered ? 1 : 0);
        early.addAndGet(isEarly ? 1 : 0);
    }

    void sent(boolean isEarly) {
        sentEarly.addAndGet(isEarly ? 1 : 0);
    }

    void caughtUpByLeader() {
        caughtUp.incrementAndGet();
    }

    void proposed(EpochPlan plan) {
        events.addAndGet(plan.events());
        settledRepeats.addAndGet(plan.settledRepeats());
    }
}
