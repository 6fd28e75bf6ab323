package io.idgraph.testkit.model;

import java.util.Map;
import java.util.Set;

/**
 * An event's net effect on one group of profiles.
 *
 * @param <I> the type of profile IDs: numbers in the model, strings in the system's answers
 * @param redirects the merged-away IDs that now lead elsewhere
 * @param gone the IDs that now lead nowhere
 */
public record Change<I>(
        long position,
        Kind kind,
        Set<I> from,
        Set<I> to,
        Map<String, I> moved,
        Set<String> removed,
        Map<I, I> redirects,
        Set<I> gone) {
    public Change(long position, Kind kind, Set<I> from, Set<I> to, Map<String, I> moved) {
        this(position, kind, from, to, moved, Set.of());
    }

    public Change(long position, Kind kind, Set<I> from, Set<I> to, Map<String, I> moved, Set<String> removed) {
        this(position, kind, from, to, moved, removed, Map.of(), Set.of());
    }

    /** How many profiles became how many. */
    public enum Kind {
        CREATED,
        GROWN,
        MERGED,
        SPLIT,
        SHRUNK,
        ENDED
    }
}
