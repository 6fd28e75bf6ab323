package io.idgraph.cluster.history;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** Gathers one tenant's records, block by block, until they fill a {@link History#page}. */
final class PageWriter {
    private static final int BLOCKS_MAX = 16;
    private static final int BYTES_WANTED = 1 << 20;

    private final int tenant;
    private final long after;
    private final long through;
    private final ByteWriter out;
    private long reached;
    private long weightLeft;
    private int blocksLeft = BLOCKS_MAX;
    private boolean isFull;

    PageWriter(int tenant, long after, long through, long weightWanted, ByteWriter out) {
        this.tenant = tenant;
        this.after = after;
        this.through = through;
        this.out = out;
        reached = after;
        weightLeft = weightWanted;
    }

    /** The position that the next record must follow. */
    long reached() {
        return reached;
    }

    boolean isFull() {
        return isFull || blocksLeft == 0;
    }

    void addFrom(ByteReader block) {
        for (var record = new RecordCursor(block); !isFull && record.next(); ) {
            if (record.tenant() == tenant && record.lastPosition() > reached) {
                add(record);
            }
        }
        blocksLeft--;
    }

    void add(RecordCursor record) {
        if (record.lastPosition() > through) {
            isFull = true;
            return;
        }
        record.copyTo(out);
        weightLeft -= reached == after ? 0 : record.weight();
        reached = record.lastPosition();
        isFull = weightLeft <= 0 || out.size() >= BYTES_WANTED;
    }
}
