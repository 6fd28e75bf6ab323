package io.idgraph.replication;

import java.util.List;
import java.util.OptionalLong;

/** What a node knows beyond its replicas' own logs, which may be years out of date. Called often, on the loop. */
public interface Guide {
    /** For a node that knows nothing more. */
    Guide NONE = new Guide() {};

    default Hint hintFor(int group) {
        return Hint.NONE;
    }

    /** False at a start, until peers have had a fair chance to bring the hints up to date. No roll call ends before. */
    default boolean hasAskedAround() {
        return true;
    }

    /** Whether a group whose disks are copies, or may be, can go on: any newer replicas have had time to show. */
    default boolean mayReopen(int group) {
        return true;
    }

    /**
     * The nodes that may know of moves which this one's directory has forgotten: all that have not answered since the
     * start, unless a control leader answers for the directory. They are asked only as long as this is called.
     */
    default List<String> unheardNodes() {
        return List.of();
    }

    /** The nodes that a restore of this group waits for, until they answer or an operator names them as gone. */
    default List<String> awaitedByRestoreOf(int group) {
        return List.of();
    }

    /** The time that most nodes agree on, if that is known. */
    default OptionalLong agreedMillis() {
        return OptionalLong.empty();
    }
}
