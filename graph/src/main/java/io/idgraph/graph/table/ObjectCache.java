package io.idgraph.graph.table;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that a loop's records take as objects, whatever its tenants' logs hold. Those that do not fit are
 * packed again, so only speed depends on the limit. See journal/profile-cache.md.
 *
 * <p>It passes the limit only by what is pinned, and by the giant and the other record that came last.
 */
public final class ObjectCache {
    /** Once it is full, most newcomers are the next to go. They then die young, which costs the collector nothing. */
    private static final int NEWCOMERS_STAY_ONE_IN = 32;

    private static final int PAUSED_UP_TO_ONE_IN = 4;

    // The next to go come first. A giant takes long to unpack, so only another one displaces it.
    private final SequencedSet<Entry> giants = new LinkedHashSet<>();
    private final SequencedSet<Entry> others = new LinkedHashSet<>();

    private long limit;
    private long bytes;
    private long pinnedBytes;
    private int newcomers;
    private @Nullable Entry lastGiant;
    private @Nullable Entry lastOther;

    /** Something that the heap can do without. */
    public abstract static class Entry {
        private long bytes;
        private int pins;

        /** Lets go of the object. The cache has forgotten it already. */
        protected abstract void evict();

        public final long cachedBytes() {
            return bytes;
        }
    }

    ObjectCache(long limit) {
        this.limit = limit;
    }

    public long bytes() {
        return bytes;
    }

    public long limit() {
        return limit;
    }

    public void setLimit(long newLimit) {
        limit = newLimit;
        lastGiant = null;
        lastOther = null;
        trim();
    }

    /** Takes it in if that displaces nothing. It is the next to go. */
    public boolean offer(Entry entry, long size) {
        boolean fits = size <= limit - bytes;
        if (fits) {
            resize(entry, size);
            others.addFirst(entry);
        }
        return fits;
    }

    /** Without {@link Entry#evict}. */
    public void remove(Entry entry) {
        resize(entry, 0);
        giants.remove(entry);
        others.remove(entry);
    }

    /** Keeps an object that is being changed, and so cannot be packed, until as many calls of {@link #unpin}. */
    public void pin(Entry entry) {
        pinnedBytes += entry.pins++ == 0 ? entry.bytes : 0;
    }

    public void unpin(Entry entry) {
        pinnedBytes -= --entry.pins == 0 ? entry.bytes : 0;
        trim();
    }

    /** Whether an event that has pinned this much may wait for its next turn. Otherwise paused events would add up. */
    public boolean allowsPause(long ownBytes) {
        return pinnedBytes - ownBytes <= limit / PAUSED_UP_TO_ONE_IN;
    }

    /** Takes it in, or notes its new size. */
    void keep(Entry entry, long size, boolean isGiant) {
        resize(entry, size);
        if (isGiant) {
            others.remove(entry);
            giants.addLast(entry);
            lastGiant = entry;
        } else {
            giants.remove(entry);
            if (others.add(entry) && bytes > limit && ++newcomers % NEWCOMERS_STAY_ONE_IN != 0) {
                others.addFirst(entry);
            }
            lastOther = entry;
        }
        trim();
    }

    private void trim() {
        if (bytes > limit) {
            evictFrom(others, lastOther, 0);
            evictFrom(giants, lastGiant, lastOther == null || giants.contains(lastOther) ? 0 : lastOther.bytes);
        }
    }

    private void evictFrom(SequencedSet<Entry> line, @Nullable Entry spared, long allowance) {
        for (var entries = line.iterator(); bytes - allowance > limit && entries.hasNext(); ) {
            Entry next = entries.next();
            if (next.pins == 0 && !next.equals(spared)) {
                entries.remove();
                resize(next, 0);
                next.evict();
            }
        }
    }

    private void resize(Entry entry, long size) {
        bytes += size - entry.bytes;
        pinnedBytes += entry.pins > 0 ? size - entry.bytes : 0;
        entry.bytes = size;
    }
}
