package io.idgraph.control.catalog;

import java.util.random.RandomGenerator;

/**
 * Keeps apart the histories that a catalog may have when the control group's disks go back, noticed or not. No two of
 * them use the same version or ID, so a copy never takes another history's changes, and no tenant meets another's
 * records. IDs are too short to follow the clock, so they go on from a random point.
 */
public final class Leaps {

    private static final long VERSION_STEP_MAX = 1L << 28;
    private static final int RANDOM_ID_MIN = 1 << 20;
    private static final int RANDOM_ID_MAX = 1_000_000_000;

    private Leaps() {}

    /** A new leader's first change. It cannot know whether its predecessors got further than its log shows. */
    public static Change.Leapt atElection(long version, RandomGenerator random) {
        return new Change.Leapt(past(version, random), version == 0 ? 0 : anyId(random), 0, 0);
    }

    /** For a leader that finds that changes up to this version were lost. */
    public static Change.Leapt pastLoss(long version, int seconds, RandomGenerator random) {
        return new Change.Leapt(past(version, random), anyId(random), anyId(random), seconds);
    }

    /** Replicas work this out from an entry of their log, so it must never change. */
    static Change.Leapt afterDoubt(long version, int seconds, long random) {
        long drawn = random >>> 1;
        int id = RANDOM_ID_MIN + (int) (drawn / VERSION_STEP_MAX % (RANDOM_ID_MAX - RANDOM_ID_MIN));
        return new Change.Leapt(version + 1 + drawn % VERSION_STEP_MAX, id, id, seconds);
    }

    private static long past(long version, RandomGenerator random) {
        return version + random.nextLong(1, VERSION_STEP_MAX);
    }

    public static int anyId(RandomGenerator random) {
        return random.nextInt(RANDOM_ID_MIN, RANDOM_ID_MAX);
    }
}
