package io.idgraph.graph.table;

/** A user of the {@link RepeatCache} whose profiles lie on other nodes. It has handles in place of cells. */
public final class RemoteRepeats {
    /** The most links of one call of {@link #findAll}. */
    public static final int LINKS_MAX = Prefetch.KEYS_MAX;

    private final RepeatCache cache;
    private final Prefetch prefetch;
    private final long[] entries = new long[LINKS_MAX];
    private int number = RepeatCache.NONE;

    public RemoteRepeats(Memory memory) {
        cache = memory.repeats();
        prefetch = memory.prefetch;
    }

    public boolean isEmpty() {
        return number == RepeatCache.NONE;
    }

    /** Waits for all their cache misses at once. It must not be empty. */
    public void findAll(long[] firstHashes, long[] secondHashes, int count) {
        for (int i = 0; i < count; i++) {
            entries[i] = cache.lineOf(number, firstHashes[i]);
            prefetch.addresses[i] = entries[i];
        }
        prefetch.loadLines(count);
        for (int i = 0; i < count; i++) {
            entries[i] = cache.placeIn(entries[i], number, secondHashes[i]);
            prefetch.addresses[i] = cache.generationOfEntry(entries[i]);
        }
        prefetch.loadLines(count);
        for (int i = 0; i < count; i++) {
            boolean isKnown =
                    cache.isOf(entries[i], number, secondHashes[i]) && cache.isCurrent(entries[i], firstHashes[i]);
            entries[i] = isKnown ? entries[i] : RepeatCache.NONE;
        }
    }

    /** Of the link in this place of the last {@link #findAll}, with no {@link #remember} since. */
    public boolean wasFound(int link) {
        return entries[link] != RepeatCache.NONE;
    }

    /** For one that {@link #wasFound}. Returns the handle, and gives the entry's members and edges. */
    public long read(int link, RepeatCache.Entry into) {
        cache.countHit();
        RepeatCache.read(entries[link], into);
        return RepeatCache.cellOf(entries[link]);
    }

    /** The entry's key is the profile's. */
    public void remember(long firstHash, long secondHash, long handle, RepeatCache.Entry entry) {
        number = isEmpty() ? cache.join() : number;
        cache.countMiss();
        cache.put(number, firstHash, secondHash, handle, 0, entry);
    }

    public void forget(long profileKey) {
        if (!isEmpty()) {
            cache.forget(profileKey);
        }
    }

    /** Must be its last call, so that the cache can give its pages back. */
    public void clear() {
        if (!isEmpty()) {
            number = RepeatCache.NONE;
            cache.leave();
        }
    }
}
