package io.idgraph.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state that a group's log builds. Every method runs on the loop and must return quickly. */
public interface StateMachine {
    /** Takes the next committed entry, which it may keep. The result goes to the proposer, if that is this node. */
    @Nullable
    Object apply(byte[] entry);

    /** Whether it has put off some of the work of entries that it took. A replica that is far behind waits for that. */
    default boolean hasBacklog() {
        return false;
    }

    /** Whether so much waits in memory for its attachments that it should be given no more entries or chunks yet. */
    default boolean waitsForDisk() {
        return false;
    }

    /** The state as of the entries applied so far. Later entries are applied while it is being read. */
    Snapshot snapshot();

    /**
     * The cost of applying all the entries since the last snapshot again, in bytes of ordinary log. Entries that are
     * slow for their size bring on a checkpoint sooner.
     */
    default long replayBytes() {
        return 0;
    }

    /**
     * Later entries may have been acknowledged and then lost, and the group goes on from here without them. The machine
     * should never again give out what they may have. It runs on one replica, perhaps twice, and a snapshot follows.
     *
     * @param seconds since the start of 2025, and at most 2^30
     */
    default void resumeAfterLoss(int seconds) {}

    /** Takes the next chunk of a snapshot. Called only on a new machine, before {@link #start}. */
    void restore(byte[] chunk);

    /**
     * Takes the next attachment of a snapshot that was made on this node, before any chunk. On another node the
     * attachment's chunks come through {@link #restore} instead, also before the others.
     */
    default void attach(Attachment attachment, byte[] summary) {}

    /** Called once, after any restoring and before the first entry. */
    void start(Group group);

    /** This node became, or stopped being, the group's leader. */
    void leadershipChanged(boolean leading);

    /** The replica is leaving this node, or a new machine is replacing this one. Frees its memory. */
    void close();

    /** A state at one instant, read a little at a time. */
    interface Snapshot {
        /** The next chunk, of about a megabyte at most unless one record is larger, or null at the end. */
        byte @Nullable [] next();

        /** The files that hold the rest of the state. Asked at once. */
        default List<Attachment> attachments() {
            return List.of();
        }

        /** Whether it holds so much that the machine has since let go of, that it should be given up and taken again. */
        default boolean isObsolete() {
            return false;
        }

        void close();
    }
}
