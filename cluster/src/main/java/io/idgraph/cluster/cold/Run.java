package io.idgraph.cluster.cold;

import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.HistoryRequest.Feed;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * All that one shard recorded of one tenant in {@code (after, through]}. That is true whichever replica wrote it down, so
 * the runs of several can be mixed.
 *
 * @param seed tells the tenant from a lost one with its number
 */
record Run(int tenant, long seed, long after, long through) {
    static Run read(ByteReader in) {
        return new Run(in.smallVarint(), in.i64(), in.varint(), in.varint());
    }

    ByteWriter writeTo(ByteWriter out) {
        return out.varint(tenant).i64(seed).varint(after).varint(through);
    }

    /** A run with its records. */
    record Loaded(Run run, ByteReader records) {
        /** For a position before its end. */
        Loaded after(long position, Feed feed) {
            if (position <= run.after) {
                return this;
            }
            var kept = new ByteWriter(records.remaining());
            for (ByteReader in = records.fork(); in.hasMore(); ) {
                var record = HistoryRecord.read(in);
                if (record.lastPosition() > position) {
                    feed.after(record, position).writeTo(kept);
                }
            }
            return new Loaded(new Run(run.tenant, run.seed, position, run.through), kept.reader());
        }
    }
}
