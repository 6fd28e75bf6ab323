package io.idgraph.cluster.history;

import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2LongAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The newest records of all the tenants whose home is one shard: either their logs, or their changes. */
public final class History {
    private static final int PAGE_BLOCKS_MAX = 16;
    private static final int PAGE_BYTES_WANTED = 1 << 20;

    private final ScratchFile scratch;
    private final long weightKept;
    private final Deque<Block> blocks = new ArrayDeque<>();
    private final Int2LongMap droppedThrough = new Int2LongAVLTreeMap();
    private final Int2LongMap lastPositions = new Int2LongOpenHashMap();
    private long weight;
    private int openSnapshots;

    public History(ScratchFile scratch, long weightKept) {
        this.scratch = scratch;
        this.weightKept = weightKept;
    }

    public void append(HistoryRecord record) {
        Block last = blocks.peekLast();
        if (last == null || !last.hasRoomFor(record)) {
            dropOldBlocks();
            if (last != null) {
                last.moveToDisk();
            }
            last = new Block(scratch, last == null);
            blocks.add(last);
        }
        last.add(record);
        lastPositions.put(record.tenant(), record.lastPosition());
        weight += record.weight();
    }

    /** Stops serving what the tenant has up to this position. */
    public void dropThrough(int tenant, long position) {
        droppedThrough.put(tenant, Math.max(position, droppedThrough.get(tenant)));
    }

    /** Where the tenant's newest record ends, or 0. */
    public long lastPosition(int tenant) {
        return Math.max(lastPositions.get(tenant), droppedThrough.get(tenant));
    }

    /** Whether everything after this position is still here. */
    public boolean keeps(int tenant, long after) {
        return after >= droppedThrough.get(tenant);
    }

    /**
     * Writes the tenant's records that end in {@code (after, through]}, oldest first, until they weigh enough or
     * fill a page. The first weighs nothing, since most of it may come before {@code after}.
     */
    public void page(int tenant, long after, long through, long weightWanted, ByteWriter out) {
        long weightLeft = weightWanted;
        boolean first = true;
        int blocksLeft = PAGE_BLOCKS_MAX;
        for (Block block : blocks) {
            if (block.lastPositions().get(tenant) <= after) {
                continue;
            }
            for (ByteReader in = block.read(); in.hasMore(); ) {
                var record = HistoryRecord.read(in);
                if (record.tenant() != tenant || record.lastPosition() <= after) {
                    continue;
                }
                if (record.lastPosition() > through) {
                    return;
                }
                record.writeTo(out);
                weightLeft -= first ? 0 : record.weight();
                first = false;
                if (weightLeft <= 0 || out.size() >= PAGE_BYTES_WANTED) {
                    return;
                }
            }
            if (--blocksLeft == 0) {
                return;
            }
        }
    }

    /** Each chunk is what was dropped (in the first chunk only), then records. */
    public Snapshot snapshot() {
        openSnapshots++;
        var dropped = new ByteWriter()
                .list(
                        droppedThrough.int2LongEntrySet(),
                        (entry, out) -> out.varint(entry.getIntKey()).varint(entry.getLongValue()));
        Iterator<Block> remaining = List.copyOf(blocks).iterator();
        int lastBlockBytes = blocks.isEmpty() ? 0 : blocks.getLast().read().remaining();
        return new Snapshot() {
            private ByteWriter header = dropped;

            @Override
            public byte @Nullable [] next() {
                if (!remaining.hasNext()) {
                    return null;
                }
                ByteReader records = remaining.next().read();
                int length = remaining.hasNext() ? records.remaining() : lastBlockBytes;
                byte[] chunk = header.raw(records.array(), 0, length).toBytes();
                header = new ByteWriter().varint(0);
                return chunk;
            }

            @Override
            public void close() {
                openSnapshots--;
            }
        };
    }

    public void restore(ByteReader chunk) {
        for (int tenants = chunk.count(); tenants > 0; tenants--) {
            droppedThrough.put(chunk.smallVarint(), chunk.varint());
        }
        while (chunk.hasMore()) {
            append(HistoryRecord.read(chunk));
        }
    }

    public void close() {
        blocks.forEach(Block::free);
        blocks.clear();
    }

    private void dropOldBlocks() {
        while (openSnapshots == 0
                && blocks.size() > 1
                && weight - blocks.getFirst().weight() >= weightKept) {
            Block oldest = blocks.removeFirst();
            weight -= oldest.weight();
            oldest.lastPositions()
                    .int2LongEntrySet()
                    .forEach(last -> dropThrough(last.getIntKey(), last.getLongValue()));
            oldest.free();
        }
    }
}
