package io.idgraph.replication;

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

    /** The time that most nodes agree on, if that is known. */
    default OptionalLong agreedMillis() {
        return OptionalLong.empty();
    }
}
