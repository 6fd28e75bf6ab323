package io.idgraph.cluster.history;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * One tenant's records that end in {@code (after, through]}, oldest first, until they weigh enough or fill a page. The
 * first weighs nothing, since most of it may come before {@code after}.
 */
public final class Page {
    private static final int BYTES_WANTED = 1 << 20;

    private final int tenant;
    private final long after;
    private final long through;
    private final ByteWriter records = new ByteWriter();
    private long weightLeft;
    private long bytesLeft = BYTES_WANTED;
    private long lastPosition;
    private boolean isCutShort;

    Page(int tenant, long after, long through, long weightWanted) {
        this.tenant = tenant;
        this.after = after;
        this.through = through;
        weightLeft = weightWanted;
    }

    /** A position up to which no record is missing, and the records. */
    public ByteWriter writeTo(ByteWriter out) {
        return out.varint(isCutShort ? lastPosition : through).raw(records.array(), 0, records.size());
    }

    /** Returns whether there is room for more. */
    boolean add(HistoryRecord record) {
        if (record.tenant() == tenant
                && record.lastPosition() <= through
                && reserve(
                        record.lastPosition(), record.weight(), record.content().remaining())) {
            record.writeTo(records);
        }
        return !isCutShort;
    }

    /** Counts what ends at this position as added, and returns whether it belongs here. */
    boolean reserve(long position, int weight, int bytes) {
        if (position <= after) {
            return false;
        }
        isCutShort |= lastPosition != 0 && (weightLeft <= 0 || bytesLeft <= 0);
        if (!isCutShort) {
            weightLeft -= lastPosition == 0 ? 0 : weight;
            bytesLeft -= bytes;
            lastPosition = position;
        }
        return !isCutShort;
    }

    boolean isCutShort() {
        return isCutShort;
    }

    void cutShort() {
        isCutShort = true;
    }

    /** Takes what there is room for of a page of later records. */
    Page followedBy(Page later) {
        for (ByteReader in = later.records.reader(); in.hasMore(); ) {
            add(HistoryRecord.read(in));
        }
        isCutShort |= later.isCutShort;
        return this;
    }
}
