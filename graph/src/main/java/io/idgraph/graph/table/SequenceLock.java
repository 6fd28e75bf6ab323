package io.idgraph.graph.table;

import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;

/**
 * Lets other threads read tables whose one writer never waits. The writer hands out a stamp when the tables are fit to be
 * read, and the tables void it before their next change. So a writer that forgets the lock only keeps readers out.
 */
public final class SequenceLock {
    private static final AtomicLongFieldUpdater<SequenceLock> COUNT =
            AtomicLongFieldUpdater.newUpdater(SequenceLock.class, "count");

    /** Odd while no stamp holds. */
    private volatile long count = 1;

    /** For the writer's thread, which must publish the stamp safely. */
    public long stamp() {
        long stamp = (count + 1) & -2;
        if (stamp != count) {
            COUNT.lazySet(this, stamp);
        }
        return stamp;
    }

    void beforeWrite() {
        long seen = count;
        if ((seen & 1) == 0) {
            COUNT.lazySet(this, seen + 1);
            VarHandle.storeStoreFence();
        }
    }

    public long prefetch() {
        return count;
    }

    /** Whether all that this thread has read so far was as it had been at the stamp. */
    boolean holds(long stamp) {
        VarHandle.acquireFence();
        return count == stamp;
    }
}
