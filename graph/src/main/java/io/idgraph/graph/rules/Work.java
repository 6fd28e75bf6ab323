package io.idgraph.graph.rules;

/** Counts work, not time, in units of about one repeated link. */
final class Work {
    private static final int UNITS_PER_FULL_EVENT = 4;
    private static final int UNITS_PER_RECORD = 2;
    private static final int EDGES_PER_UNIT = 16;
    private static final int FORMER_IDS_PER_UNIT = 128;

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

    /** A member that is cut off and joined again and again gains one each time, and each cut lists them all. */
    void addFormerIds(long ids) {
        units += ids / FORMER_IDS_PER_UNIT;
    }

    void addEdgesSeen(long edges) {
        units += edges / EDGES_PER_UNIT;
    }
}
