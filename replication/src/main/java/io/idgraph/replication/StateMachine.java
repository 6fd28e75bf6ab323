package io.idgraph.replication;

import org.jspecify.annotations.Nullable;

/** The state that a group's log builds. Every method runs on the loop and must return quickly. */
public interface StateMachine {
    /** Takes the next committed entry, which it may keep. The result goes to the proposer, if that is this node. */
    @Nullable
    Object apply(byte[] entry);

    /** Throws if {@link #apply} could not read the entry, whose proposal then fails. It changes nothing. */
    default void checkReadable(byte[] entry) {}

    /**
     * Whether new entries must wait for a second round of syncs, so that none counts which a lost history may have
     * replaced. Once true, it stays so.
     */
    default boolean needsConfirmations() {
        return false;
    }

    /** Whether it has put off some of the work of entries that it took. A replica that is far behind waits for that. */
    default boolean hasBacklog() {
        return false;
    }

    /** Whether that work comes faster than it is done, so that a follower should leave new entries in the log. */
    default boolean isBehind() {
        return false;
    }

    /** Whether more chunks or entries would only pile up in memory behind its disk. It is given none meanwhile. */
    default boolean awaitsDisk() {
        return false;
    }

    /** The state as of the entries applied so far. Later entries are applied while it is being read. */
    Snapshot snapshot();

    /** Whether a snapshot would first have to finish long work at one stroke. A checkpoint waits a while for that to end. */
    default boolean isMidLongWork() {
        return false;
    }

    /** A snapshot that opens in steps. No entry is applied until the opening has ended. */
    default Opening openSnapshot() {
        return this::snapshot;
    }

    /**
     * The cost of applying all the entries since the last snapshot again, in bytes of ordinary log. Entries that are
     * slow for their size bring on a checkpoint sooner.
     */
    default long replayBytes() {
        return 0;
    }

    /** Whether it refuses work by {@link Group#paceDebtMillis}. Otherwise its proposals are delayed. */
    default boolean keepsPaceItself() {
        return false;
    }

    /**
     * The entries that come next, up to {@link #resumeAfterLoss}, are not known to be committed. A lost leader may have
     * put others in their place, and given out what these would. Their work is done before the next snapshot.
     *
     * @param seconds as for that call
     */
    default void beforeUncertainEntries(int seconds) {}

    /**
     * Later entries may have been acknowledged and then lost, and the group goes on from here without them. The machine
     * should never again give out what they may have. It runs on one replica, perhaps twice, and a snapshot follows.
     *
     * @param seconds since the start of 2025, and at most 2^30
     */
    default void resumeAfterLoss(int seconds) {}

    /**
     * Most of the group's disks came back without proof, as after a power loss. Nothing need be lost, but snapshots
     * would look the same, so the machine should never again give out what later entries may have. This is an entry of
     * the log: every replica gets it at the same point, and before any proposal that follows the doubt.
     *
     * @param seconds since the start of 2025 by the leader's clock, which may be behind an earlier leap
     * @param random drawn by the leader
     */
    default void resumeAfterDoubt(int seconds, long random) {}

    /**
     * The entries that follow are a new leader's. They may stand in the place of others, which a snapshot of the former
     * leader's disk could bring back. This too is an entry of the log, and a doubt replaces it.
     */
    default void resumeUnderNewLeader() {}

    /** Takes the next chunk of a snapshot. Called only on a new machine, before {@link #start}. */
    void restore(byte[] chunk);

    /** Called once, after any restoring and before the first entry. */
    void start(Group group);

    /** This node became, or stopped being, the group's leader. */
    void leadershipChanged(boolean leading);

    /** A reader waits for this replica, or for one that follows it, so what is being held back should be proposed. */
    default void hurry() {}

    /** The replica may not answer until {@link Replicas#group} gives it again. For readers that cannot ask that each time. */
    default void stopAnswering() {}

    /** The replica is leaving this node, or a new machine is replacing this one. Frees its memory. */
    void close();

    /** The first part of taking a snapshot. */
    interface Opening {
        /** Null until the last step. */
        @Nullable
        Snapshot step();

        /** Ends it before the last step. */
        default void cancel() {}
    }

    /** A state at one instant, read a little at a time. */
    interface Snapshot {
        /** This very array is no chunk: the next one is on its way from a disk, so ask again later. */
        byte[] NOT_YET = {};

        @SuppressWarnings("ReferenceEquality") // Any other empty array is a chunk.
        static boolean isNotYet(byte[] chunk) {
            return chunk == NOT_YET;
        }

        /** The next chunk, of about a megabyte at most unless one record is larger, or null at the end. */
        byte @Nullable [] next();

        void close();
    }
}
