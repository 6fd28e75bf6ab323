package io.idgraph.graph.draft;

/** Counts work, not time, in units of about one repeated link. */
public final class Work {
    private static final int UNITS_PER_FULL_EVENT = 4;
    private static final int UNITS_PER_RECORD = 2;
    private static final int UNITS_PER_STEP_OF_COPY = 2_048;
    private static final int SETTLED_REPEATS_PER_UNIT = 8;
    private static final int EDGES_PER_UNIT = 16;
    private static final int BYTES_PER_UNIT = 64;

    private long units;
    private int settledRepeats;

    public long units() {
        return units;
    }

    public void reset() {
        units = 0;
    }

    public void addRepeat() {
        units++;
    }

    public void addSettledRepeat() {
        units += ++settledRepeats % SETTLED_REPEATS_PER_UNIT == 0 ? 1 : 0;
    }

    public void addFullEvent() {
        units += UNITS_PER_FULL_EVENT;
    }

    public void addRecordWritten() {
        units += UNITS_PER_RECORD;
    }

    public void addStepOfCopy() {
        units += UNITS_PER_STEP_OF_COPY;
    }

    public void addMembersMoved(int members) {
        units += members;
    }

    /** For bytes that are written out as changes, or moved. */
    public void addBytes(long bytes) {
        units += bytes / BYTES_PER_UNIT;
    }

    /** For big profiles, each of which may have had another one packed. */
    public void addUnpacking(long bytes) {
        addBytes(2 * bytes);
    }

    public void addEdgesSeen(long edges) {
        units += edges / EDGES_PER_UNIT;
    }
}
