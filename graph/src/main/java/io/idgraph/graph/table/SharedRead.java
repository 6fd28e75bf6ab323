package io.idgraph.graph.table;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** The stamp and buffers with which one thread reads tables that another may be writing. It writes nothing in them. */
public class SharedRead {
    /** How a read ended. */
    public enum Result {
        FOUND,
        ABSENT,
        /** The stamp no longer holds. */
        CHANGED,
        /** Only the writer's thread may look there. */
        ON_HEAP
    }

    final LongArrayList slotValues = new LongArrayList(1);
    final ByteWriter copy = new ByteWriter(0);
    int start;
    int length;
    private long stamp;

    public void begin(long newStamp) {
        stamp = newStamp;
    }

    /** A copy of the record last found, valid until the next read. */
    public ByteReader record() {
        return new ByteReader(copy.array(), start, length);
    }

    /** Makes this part of the record the record. Null means that it lacks what was looked for. */
    public Result narrowTo(@Nullable ByteReader part) {
        if (part == null) {
            return Result.ABSENT;
        }
        start = part.position();
        length = part.remaining();
        return Result.FOUND;
    }

    /** Tests override it, to run a writer between two steps of a read. */
    boolean holds(SequenceLock lock) {
        return lock.holds(stamp);
    }
}
