package io.idgraph.cluster.state;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * One slice's part of an epoch, and the tenant's position at the end of that epoch.
 *
 * @param afterEpoch the epoch that last wrote to this slice, or {@link #UNSTATED} in version 1
 */
record WriteSet(long position, boolean losesRange, long afterEpoch, ByteReader mutations) {
    static final long UNSTATED = -1;

    private static final int LOSES_RANGE = 1;
    private static final int STATES_EPOCH = 2;

    public static WriteSet read(ByteReader in) {
        long position = in.varint();
        int flags = in.u8();
        return new WriteSet(
                position, (flags & LOSES_RANGE) != 0, (flags & STATES_EPOCH) != 0 ? in.varint() : UNSTATED, in);
    }

    static byte[] encode(long position, boolean losesRange, long afterEpoch, ByteReader mutations) {
        return new ByteWriter()
                .varint(position)
                .u8(STATES_EPOCH | (losesRange ? LOSES_RANGE : 0))
                .varint(afterEpoch)
                .followedBy(mutations);
    }
}
