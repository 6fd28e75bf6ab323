package io.idgraph.graph.slice;

/** Told of each write to a slice while the old content can still be read. */
public interface WriteWatcher {
    void beforeWrite(Table table, long key);

    /** Does a step of what {@link #beforeWrite} would do at once for a giant. Returns whether no long work is left. */
    default boolean prepareForChange(long profileKey) {
        return true;
    }

    /** A write that changes a profile's marks and nothing else. */
    default void beforeMarksChange(long profileKey) {
        beforeWrite(Table.PROFILES, profileKey);
    }

    /** The slice's content is gone. */
    default void sliceClosed() {}
}
