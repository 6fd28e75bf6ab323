package io.idgraph.cluster.shard;

import io.idgraph.graph.slice.Slice;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** A tenant's records on one shard, and how far they have got. */
public final class SliceReplica {
    private final Slice records;
    private final Arrival writeSets = new Arrival();
    private ByteWriter arriving = new ByteWriter(0);
    private long position;
    private long lostRangeEpoch;

    SliceReplica(Slice records) {
        this.records = records;
    }

    public Slice records() {
        return records;
    }

    /** The last epoch applied. */
    public long epoch() {
        return writeSets.completedSerial();
    }

    /** The tenant's position when these records last changed. */
    public long position() {
        return position;
    }

    /** False if a range has left since then, when a missing record would prove nothing. */
    public boolean holdsAllItHadAt(long viewEpoch) {
        return lostRangeEpoch <= viewEpoch;
    }

    /** Takes a chunk of the {@link WriteSet} of an epoch. Readers see none of it before the last. */
    void receive(Chunk chunk) {
        if (!writeSets.admit(chunk)) {
            return;
        }
        if (chunk.index() == 0) {
            arriving.resize(0);
        }
        arriving.raw(chunk.bytes());
        if (chunk.last()) {
            var writeSet = WriteSet.read(arriving.reader());
            arriving = new ByteWriter(0);
            records.apply(writeSet.mutations());
            position = writeSet.position();
            if (writeSet.losesRange()) {
                lostRangeEpoch = epoch();
            }
        }
    }

    /** The rules have run on the records in place. */
    void changedInPlace(long newPosition) {
        position = newPosition;
    }

    void writeProgress(ByteWriter out) {
        writeSets.writeTo(out.varint(position).varint(lostRangeEpoch).blob(arriving.toBytes()));
    }

    void readProgress(ByteReader in) {
        position = in.varint();
        lostRangeEpoch = in.varint();
        arriving.raw(in.blob());
        writeSets.restore(in);
    }
}
