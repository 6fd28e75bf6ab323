package io.idgraph.cluster.history;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Fills the pages of many tenants, reading each block once. A tenant for which there is no room gets nothing. */
public final class SharedScan {
    /** Readers within these go first, so that one who is far behind does not hold them back. */
    private static final int NEWEST_BLOCKS = 4;

    private static final int BLOCKS_MAX = 16;

    /** About a millisecond of looking for the pages' first blocks. */
    private static final int PROBES_MAX = 50_000;

    private final History history;
    private final List<Block> blocks;
    private final Pass near = new Pass();
    private final Pass far = new Pass();
    private final int bytesWanted;
    private int probes;

    /** Add the pages and fill them in the same task. */
    public SharedScan(History history, int bytesWanted) {
        this.history = history;
        this.bytesWanted = bytesWanted;
        blocks = history.allBlocks().toList();
    }

    /** As {@link History#page}. */
    public void add(int tenant, long after, long weightWanted, ByteWriter out) {
        if (probes >= PROBES_MAX) {
            return;
        }
        var needed = new BitSet();
        for (int i = blocks.size() - 1; i >= 0; i--, probes++) {
            long last = blocks.get(i).totals().lastPositionOf(tenant);
            if (last > after) {
                needed.set(i);
            } else if (last > 0) {
                break;
            }
        }
        Pass pass = needed.nextSetBit(0) >= blocks.size() - NEWEST_BLOCKS ? near : far;
        pass.needed.or(needed);
        pass.pages.put(tenant, new PageWriter(tenant, after, Long.MAX_VALUE, weightWanted, out));
    }

    /** The executor runs the work on each block, at once */
    public CompletableFuture<Void> fill(Executor steps) {
        return CompletableFuture.allOf(near.run(steps), far.run(steps));
    }

    private final class Pass {
        final BitSet needed = new BitSet();
        final Int2ObjectMap<PageWriter> pages = new Int2ObjectOpenHashMap<>();
        private long bytes;

        CompletableFuture<Void> run(Executor steps) {
            return history.visitEach(
                    needed.stream().limit(BLOCKS_MAX).mapToObj(blocks::get).toList(),
                    _ -> bytes < bytesWanted && !pages.isEmpty(),
                    records -> steps.execute(() -> take(records)));
        }

        private void take(ByteReader records) {
            for (var record = new RecordCursor(records); record.next(); ) {
                PageWriter page = pages.get(record.tenant());
                if (page != null && record.lastPosition() > page.reached()) {
                    // Blocks may have been dropped or sifted while the reader waited.
                    boolean isKept = history.keeps(record.tenant(), page.reached());
                    if (isKept) {
                        page.add(record);
                        bytes += record.contentBytes();
                    }
                    if (!isKept || page.isFull()) {
                        pages.remove(record.tenant());
                    }
                }
            }
        }
    }
}
