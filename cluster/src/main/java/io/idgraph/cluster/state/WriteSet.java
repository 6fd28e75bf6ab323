package io.idgraph.cluster.state;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * One slice's part of an epoch, and the tenant's position at the end of that epoch.
 *
 * @param startsSlice whether the shard had no range until this epoch
 * @param afterEpoch the epoch that last wrote to this slice, or {@link #UNSTATED} in version 1
 */
record WriteSet(long position, boolean losesRange, boolean startsSlice, long afterEpoch, ByteReader mutations) {
    static final long UNSTATED = -1;

    private static final int LOSES_RANGE = 1;
    private static final int STATES_EPOCH = 2;
    private static final int STARTS_SLICE = 4;

    public static WriteSet read(ByteReader in) {
        long position = in.varint();
        int flags = in.u8();
        return new WriteSet(
                position,
                (flags & LOSES_RANGE) != 0,
                (flags & STARTS_SLICE) != 0,
                (flags & STATES_EPOCH) != 0 ? in.varint() : UNSTATED,
                in);
    }

    /** The epoch that the slice must be at, or {@link #UNSTATED} if any will do. */
    long epochRequired() {
        return startsSlice ? UNSTATED : afterEpoch;
    }

    boolean isPlainIn(long epoch) {
        return !losesRange && epochRequired() != UNSTATED && epoch - afterEpoch < CounterJump.LEAST;
    }

    byte[] encode() {
        return new ByteWriter()
                .varint(position)
                .u8(STATES_EPOCH | (losesRange ? LOSES_RANGE : 0) | (startsSlice ? STARTS_SLICE : 0))
                .varint(afterEpoch)
                .followedBy(mutations);
    }
}
