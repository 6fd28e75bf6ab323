package io.idgraph.cluster.state;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.BitSet;

/**
 * Tells a lane, in its write set, what became of the batches that it saved under a ticket.
 *
 * @param after the position that their first event follows
 * @param repeats the events that stayed settled, of which the home has only stubs
 * @param oldestUsableEpoch no draft made before this epoch can enter the log any more
 */
record Filing(long ticket, long after, BitSet repeats, long oldestUsableEpoch) {
    static Filing read(ByteReader in) {
        return new Filing(in.i64(), in.varint(), BitSet.valueOf(in.blob()), in.zigzag());
    }

    void writeTo(ByteWriter out) {
        out.i64(ticket).varint(after).blob(repeats.toByteArray()).zigzag(oldestUsableEpoch);
    }
}
