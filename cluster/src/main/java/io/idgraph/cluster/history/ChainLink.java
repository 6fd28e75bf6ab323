package io.idgraph.cluster.history;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * A record's place in its tenant's chain of digests.
 *
 * @param skipped how many positions a leap left out just before a record of the log
 * @param previous the digest of the record before it in the same feed
 * @param digest that of the tenant's log, through the batch or policy that made the record
 */
public record ChainLink(long skipped, long previous, long digest) {
    /** For records of the first three editions, which were logged without a digest. */
    public static final ChainLink NONE = new ChainLink(0, 0, 0);

    public static ChainLink read(ByteReader in) {
        return new ChainLink(in.varint(), in.i64(), in.i64());
    }

    public void writeTo(ByteWriter out) {
        out.varint(skipped).i64(previous).i64(digest);
    }

    public boolean isNone() {
        return digest == 0;
    }

    /** For what is left of the record once its first positions are cut off. */
    public ChainLink ofRest() {
        return new ChainLink(0, digest, digest);
    }
}
