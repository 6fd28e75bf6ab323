package io.idgraph.graph.rules;

/** Counts work, not time, in units of about one repeated link. */
final class Work {
    private static final int UNITS_PER_FULL_EVENT = 4;
    private static final int UNITS_PER_RECORD = 2;
    private static final int EDGES_PER_UNIT = 16;
    private static final int BYTES_PER_UNIT = 64;

    private long units;

    long units() {
        return units;
    }

    void reset() {
        units = 0;
    }

    void addRepeat() {
        units++;
    }

    void addFullEvent() {
        units += UNITS_PER_FULL_EVENT;
    }

    void addRecordWritten() {
        units += UNITS_PER_RECORD;
    }

    void addMembersMoved(int members) {
        units += members;
    }

    /** For bytes that are written out as changes, or moved. */
    void addBytes(long bytes) {
        units += bytes / BYTES_PER_UNIT;
    }

    void addEdgesSeen(long edges) {
        units += edges / EDGES_PER_UNIT;
    }
}
