package io.idgraph.testkit.model;

import java.util.Map;
import java.util.Set;

/**
 * An event's net effect on one group of profiles.
 *
 * @param <I> the type of profile IDs: numbers in the model, strings in the system's answers
 */
public record Change<I>(long position, Kind kind, Set<I> from, Set<I> to, Map<String, I> moved, Set<String> removed) {
    public Change(long position, Kind kind, Set<I> from, Set<I> to, Map<String, I> moved) {
        this(position, kind, from, to, moved, Set.of());
    }

    /** A profile that only gains members has grown. One that loses its ID has merged, if only into a new one. */
    public enum Kind {
        CREATED,
        GROWN,
        MERGED,
        SPLIT,
        /** It lost members, and the rest keep its ID. */
        SHRUNK,
        /** It lost all its members. */
        ENDED
    }
}
