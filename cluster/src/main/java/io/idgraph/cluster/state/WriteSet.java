package io.idgraph.cluster.state;

import io.idgraph.graph.epoch.LookupCopies;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * One slice's part of an epoch, and the tenant's position at the end of that epoch.
 *
 * @param afterEpoch the epoch that last wrote to this slice, or {@link #UNSTATED} in version 1
 * @param filing only for a lane that has a share in the epoch
 * @param lackedCopies only in an outbox: they must be added before it is delivered
 */
record WriteSet(
        long position,
        boolean losesRange,
        long afterEpoch,
        @Nullable Filing filing,
        LookupCopies.@Nullable Rule lackedCopies,
        ByteReader mutations) {
    static final long UNSTATED = -1;

    private static final int LOSES_RANGE = 1;
    private static final int STATES_EPOCH = 2;
    private static final int FILES = 4;
    private static final int LACKS_COPIES = 8;

    static WriteSet read(ByteReader in) {
        long position = in.varint();
        int flags = in.u8();
        return new WriteSet(
                position,
                (flags & LOSES_RANGE) != 0,
                (flags & STATES_EPOCH) != 0 ? in.varint() : UNSTATED,
                (flags & FILES) != 0 ? Filing.read(in) : null,
                (flags & LACKS_COPIES) != 0 ? LookupCopies.Rule.read(in) : null,
                in);
    }

    /** Needs only the first bytes of a write set. */
    static long afterEpochOf(ByteReader in) {
        in.varint();
        return (in.u8() & STATES_EPOCH) != 0 ? in.varint() : UNSTATED;
    }

    /** All but the mutations. */
    ByteWriter writeHead(ByteWriter out) {
        int flags = (losesRange ? LOSES_RANGE : 0)
                | (filing != null ? FILES : 0)
                | (lackedCopies != null ? LACKS_COPIES : 0);
        out.varint(position).u8(STATES_EPOCH | flags).varint(afterEpoch);
        if (filing != null) {
            filing.writeTo(out);
        }
        return lackedCopies != null ? out.add(lackedCopies::writeTo) : out;
    }

    byte[] toBytes() {
        return writeHead(new ByteWriter()).followedBy(mutations);
    }
}
