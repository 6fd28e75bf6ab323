package io.idgraph.graph.table;

import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;

/**
 * Lets other threads read tables whose one writer never waits. The writer hands out a stamp when the tables are fit to be
 * read, and the tables void it before their next change. So a writer that forgets the lock only keeps readers out.
 * Marks rise far more often than the rest changes, and few readers use them, so they have a half of the stamp to themselves.
 */
public final class SequenceLock {
    private static final AtomicIntegerFieldUpdater<SequenceLock> COUNT =
            AtomicIntegerFieldUpdater.newUpdater(SequenceLock.class, "count");
    private static final AtomicIntegerFieldUpdater<SequenceLock> MARKS =
            AtomicIntegerFieldUpdater.newUpdater(SequenceLock.class, "marks");

    /** Odd while no stamp holds. */
    private volatile int count = 1;

    private volatile int marks = 1;

    /** For the writer's thread, which must publish the stamp safely. */
    public long stamp() {
        if ((count & 1) == 1) {
            COUNT.lazySet(this, count + 1);
        }
        if ((marks & 1) == 1) {
            MARKS.lazySet(this, marks + 1);
        }
        return ((long) marks << Integer.SIZE) | Integer.toUnsignedLong(count);
    }

    void beforeWrite() {
        int seen = count;
        if ((seen & 1) == 0) {
            COUNT.lazySet(this, seen + 1);
            VarHandle.storeStoreFence();
        }
    }

    public void beforeMarksChange() {
        int seen = marks;
        if ((seen & 1) == 0) {
            MARKS.lazySet(this, seen + 1);
            VarHandle.storeStoreFence();
        }
    }

    public long prefetch() {
        return count;
    }

    /** Whether all that this thread has read so far was as it had been at the stamp. */
    boolean holds(long stamp) {
        VarHandle.acquireFence();
        return count == (int) stamp;
    }

    /** The same for the marks. */
    public boolean holdsForMarks(long stamp) {
        VarHandle.acquireFence();
        return marks == (int) (stamp >>> Integer.SIZE);
    }
}
