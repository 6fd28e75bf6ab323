package io.idgraph.replication;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a node knows beyond its replicas' own logs, which may be years out of date. Called often, on the loop. */
public interface Guide {
    /** For a node that knows nothing more. */
    Guide NONE = new Guide() {};

    default Hint hintFor(int group) {
        return Hint.NONE;
    }

    /** Whether the group has ended for good without ever serving, so that its replicas may go. */
    default boolean hasGivenUp(int group) {
        return false;
    }

    /** False at a start, until peers have had a fair chance to bring the hints up to date. No roll call ends before. */
    default boolean hasAskedAround() {
        return true;
    }

    /** Whether a group whose disks may be snapshots can go on: any newer replicas have had time to show. */
    default boolean mayGoOnInDoubt(int group) {
        return true;
    }

    /** The silent nodes that may be running a later history. No group whose disks may be snapshots goes on without them. */
    default List<String> awaitedInDoubt() {
        return List.of();
    }

    /** How the restore that began this cluster has the group go on, unless the group is known to be past that. */
    default @Nullable Restart restartOf(int group) {
        return null;
    }

    /** Whether an operator may reopen the group in place. The one that decides losses cannot decide its own. */
    default boolean mayAcceptLossOf(int group) {
        return true;
    }

    /**
     * Asks that the group go on from this node's log in a new generation, which bars all earlier logs. Gives false if its
     * generation is no longer {@code before}. It may fail, and be asked again.
     */
    default CompletableFuture<Boolean> decideLoss(int group, long before, long generation, List<String> voters) {
        return CompletableFuture.completedFuture(true);
    }

    /** Whether the cluster has more nodes than a group has replicas, so that a slow one may be moved. */
    default boolean hasSpareNode() {
        return false;
    }

    /** Whether no release that lacks the log's records for copied entries can open this disk any more. */
    default boolean mayLogCopies() {
        return false;
    }

    /** Whether all peers can read that a node is starved of CPU. */
    default boolean mayTellOfStarving() {
        return false;
    }

    /** Whether all peers keep the frames of a checkpoint that come before they have asked for them. */
    default boolean maySendFramesAhead() {
        return false;
    }

    /** The time that most nodes agree on, if that is known. */
    default OptionalLong agreedMillis() {
        return OptionalLong.empty();
    }
}
