package io.idgraph.graph.slice;

import io.idgraph.graph.profile.Marks;
import io.idgraph.wire.ByteWriter;
import java.util.Arrays;

/**
 * The writes to a slice, as the mutations that take an equal slice to the same state. Those of one table stay
 * together, so that their cache misses overlap when they are applied. Reused.
 */
public final class Recording {
    private static final int KEPT_BYTES_MAX = 1 << 20;

    private final ByteWriter[] streams = new ByteWriter[Table.values().length];
    private final ByteWriter marks = new ByteWriter();
    private boolean complete;

    public Recording() {
        Arrays.setAll(streams, _ -> new ByteWriter());
    }

    public void start(Slice slice) {
        for (int i = 0; i < streams.length; i++) {
            streams[i] = streams[i].size() > KEPT_BYTES_MAX ? new ByteWriter() : streams[i];
            streams[i].resize(0);
        }
        complete = true;
        slice.store.recording = this;
    }

    public void stop(Slice slice) {
        slice.store.recording = null;
    }

    /** False if a live profile has changed. Those are changed in place, and are too large to send each time. */
    public boolean isComplete() {
        return complete;
    }

    public int byteSize() {
        int bytes = 0;
        for (ByteWriter stream : streams) {
            bytes += stream.size();
        }
        return bytes;
    }

    public void writeTo(ByteWriter out) {
        for (ByteWriter stream : streams) {
            out.raw(stream.array(), 0, stream.size());
        }
    }

    ByteWriter of(Table table) {
        return streams[table.ordinal()];
    }

    void raiseMarks(long profileKey, long ts, int[] members, int count) {
        marks.resize(0);
        Marks.write(ts, members, count, marks);
        Mutations.raiseMarks(of(Table.PROFILES), profileKey, marks);
    }

    void missChange() {
        complete = false;
    }
}
