package io.idgraph.graph.slice;

import io.idgraph.graph.table.Prefetch;
import io.idgraph.graph.table.RecordTable;
import io.idgraph.graph.table.SlotTable;

/** Like {@link Slice#touch}, for keys that each belong to another slice. */
public final class SlicePrefetch {
    private final Slice[] slices = new Slice[Prefetch.KEYS_MAX];
    private final SlotTable[] indexes = new SlotTable[Prefetch.KEYS_MAX];
    private final RecordTable[] profiles = new RecordTable[Prefetch.KEYS_MAX];
    private final long[] keys = new long[Prefetch.KEYS_MAX];
    private final long[] handles = new long[Prefetch.KEYS_MAX];
    private int count;

    public void add(Slice slice, long indexKey) {
        slices[count] = slice;
        keys[count++] = indexKey;
        if (count == keys.length) {
            load();
        }
    }

    /** Loads the index entries of the keys added, and the profiles that they lead to. */
    public void load() {
        for (int i = 0; i < count; i++) {
            indexes[i] = slices[i].store.index;
        }
        SlotTable.getFromEach(indexes, keys, count, handles);
        int found = 0;
        for (int i = 0; i < count; i++) {
            profiles[found] = slices[i].store.profiles();
            keys[found] = slices[i].keys().profile(handles[i]);
            found += handles[i] == Slice.NO_HANDLE ? 0 : 1;
        }
        RecordTable.touchInEach(profiles, keys, found, indexes);
        count = 0;
    }
}
