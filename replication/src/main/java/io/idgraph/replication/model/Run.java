package io.idgraph.replication.model;

/**
 * One run of a node's process. Numbers follow the clock, never fall on one disk, and have a random part.
 *
 * @param previous the run whose log this one is proven to continue, or {@link #NONE}
 */
public record Run(long number, long previous) {
    public static final long NONE = 0;

    /** Whether a peer that last knew the node in that run can tell that nothing of it has been forgotten unawares. */
    public boolean follows(long known) {
        return number == known || previous == known || (previous == NONE && number > known);
    }
}
