package io.idgraph.connectors.file;

/** All the rows of an import, which can be read several times. */
public interface Table extends Rows {
    void rewind();

    /** The {@link Part#name} of the row that was read last. */
    String partName();

    /** Whether the row that was read last only adds to the one before it. Another pass may give other such rows. */
    default boolean wasAddition() {
        return false;
    }

    /** About how much has been read since the last rewind, from 0 to 1. */
    @Override
    double fractionRead();
}
