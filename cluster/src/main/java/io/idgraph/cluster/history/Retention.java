package io.idgraph.cluster.history;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides what a shard keeps of one feed. All of its newest {@code room} is kept, whoever sent it, so that a busy tenant
 * can be followed. Beyond that each tenant keeps its newest equal share, so that no neighbour can push a quiet one out.
 *
 * @param fileBytes the size of a file that is written from a tail
 */
record Retention(long room, int fileBytes) {
    private static final int FILES_MERGED_MAX = 16;

    /** Raises the dropped positions. The files are oldest first, and it returns how many lie before the newest room. */
    int apply(List<HistoryFile> files, Int2LongMap droppedThrough) {
        var keptByTenant = new Int2LongOpenHashMap();
        int old = files.size();
        for (long newest = 0; old > 0 && newest < room; ) {
            Extents extents = files.get(--old).extents();
            for (int i = 0; i < extents.count(); i++) {
                if (extents.lastPosition(i) > droppedThrough.get(extents.tenant(i))) {
                    newest += extents.weight(i);
                    keptByTenant.addTo(extents.tenant(i), extents.weight(i));
                }
            }
        }
        for (HistoryFile file : files.subList(0, old)) {
            file.liveExtents(droppedThrough)
                    .forEach(i -> keptByTenant.addTo(file.extents().tenant(i), 0));
        }
        long share = room / Math.max(1, keptByTenant.size());
        for (HistoryFile file : files.subList(0, old).reversed()) {
            Extents extents = file.extents();
            for (int i = extents.count() - 1; i >= 0; i--) {
                int tenant = extents.tenant(i);
                if (extents.lastPosition(i) > droppedThrough.get(tenant)
                        && keptByTenant.addTo(tenant, extents.weight(i)) + extents.weight(i) > share) {
                    droppedThrough.put(tenant, extents.lastPosition(i));
                }
            }
        }
        return old;
    }

    /**
     * Rows of these old files that are each worth writing again as one: those that are many, and those that would shrink
     * by half, so that no more is ever written again than was written once.
     */
    List<List<HistoryFile>> merges(List<HistoryFile> old, Int2LongMap droppedThrough) {
        List<List<HistoryFile>> merges = new ArrayList<>();
        for (int from = 0, to = 0; from < old.size(); from = to) {
            long live = 0;
            long stored = 0;
            while (to < old.size() && to - from < FILES_MERGED_MAX && live < fileBytes) {
                HistoryFile file = old.get(to++);
                live += file.liveExtents(droppedThrough)
                        .mapToLong(file.extents()::bytes)
                        .sum();
                stored += file.bytes();
            }
            if (to - from == FILES_MERGED_MAX || (live >= fileBytes && 2 * live <= stored)) {
                merges.add(List.copyOf(old.subList(from, to)));
            }
        }
        return merges;
    }
}
