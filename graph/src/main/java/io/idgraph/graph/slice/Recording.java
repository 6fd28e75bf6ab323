package io.idgraph.graph.slice;

import io.idgraph.graph.profile.Marks;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Arrays;

/**
 * The writes to a slice, as the mutations that take an equal slice to the same state. Those of one table stay
 * together, so that their cache misses overlap when they are applied. Reused.
 */
public final class Recording {
    private static final int KEPT_BYTES_MAX = 1 << 20;

    private final ByteWriter[] streams = new ByteWriter[Table.values().length];
    private final EarlyMarks earlyMarks = new EarlyMarks();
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
        earlyMarks.clear();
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

    public boolean isEmpty() {
        return complete && byteSize() == Integer.BYTES;
    }

    public int byteSize() {
        int bytes = Integer.BYTES + earlyMarks.bytes().size();
        for (ByteWriter stream : streams) {
            bytes += stream.size();
        }
        return bytes;
    }

    /** Takes the rest of the reader, which is what {@link #writeTo} wrote. */
    public static void apply(ByteReader in, Slice slice) {
        int earlyBytes = in.i32();
        EarlyMarks.apply(new ByteReader(in.array(), in.skip(earlyBytes), earlyBytes), slice.store);
        slice.apply(in);
    }

    public void writeTo(ByteWriter out) {
        ByteWriter early = earlyMarks.bytes();
        out.i32(early.size()).raw(early.array(), 0, early.size());
        for (ByteWriter stream : streams) {
            out.raw(stream.array(), 0, stream.size());
        }
    }

    /** Where to write a mutation of this key. */
    ByteWriter of(Table table, long key) {
        if (table == Table.PROFILES) {
            earlyMarks.noteWrite(key);
        }
        return streams[table.ordinal()];
    }

    void raiseMarks(long profileKey, long ts, int[] members, int count) {
        if (!earlyMarks.add(profileKey, ts, members, count)) {
            marks.resize(0);
            Marks.write(ts, members, count, marks);
            Mutations.raiseMarks(streams[Table.PROFILES.ordinal()], profileKey, marks);
        }
    }

    void missChange() {
        complete = false;
    }
}
