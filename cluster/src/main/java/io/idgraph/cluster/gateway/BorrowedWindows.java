package io.idgraph.cluster.gateway;

import io.idgraph.cluster.shard.ReadWindow;
import io.idgraph.cluster.shard.Shards;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** One tenant's windows on the node's other loops. To those, this loop is just another thread that reads. */
final class BorrowedWindows {
    private final Shards shards;
    private final int tenantId;
    private final ObjIntConsumer<ReadWindow> onLent;
    private final Int2ObjectMap<ReadWindow> byShard = new Int2ObjectArrayMap<>();
    private final IntSet awaited = new IntArraySet();

    /** @param onLent hears of each new window, and its shard */
    BorrowedWindows(Shards shards, int tenantId, ObjIntConsumer<ReadWindow> onLent) {
        this.shards = shards;
        this.tenantId = tenantId;
        this.onLent = onLent;
    }

    /** Gives the last that was lent, and asks for it to be opened again. */
    @Nullable
    ReadWindow renew(int shard) {
        if (awaited.add(shard) && !shards.borrowWindow(shard, tenantId, window -> take(shard, window))) {
            take(shard, null);
        }
        return byShard.get(shard);
    }

    private void take(int shard, @Nullable ReadWindow window) {
        awaited.remove(shard);
        if (window == null) {
            byShard.remove(shard);
        } else if (!window.equals(byShard.put(shard, window))) {
            onLent.accept(window, shard);
        }
    }
}
