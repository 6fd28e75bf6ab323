package io.idgraph.cluster.shard;

import io.idgraph.wire.ByteWriter;

/** What a chunk of a shard's checkpoint holds. The ordinal is stored. */
enum Section {
    TENANT,
    LOG,
    CHANGES,
    /** Part of another chunk, such as a giant profile, that would not fit in a message. */
    FRAGMENT,
    LEAP,
    MIXED_RECEIPTS,
    ARCHIVED,
    CLOSURE,
    REWRITES,
    BARS,
    EFFECTIVE,
    LEVEL,
    /** Since level 3. */
    DOUBT;

    ByteWriter label() {
        return new ByteWriter().u8(Shard.FORMAT_VERSION).constant(this);
    }
}
