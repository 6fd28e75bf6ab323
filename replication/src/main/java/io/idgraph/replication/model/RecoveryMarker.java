package io.idgraph.replication.model;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * The payload of a leader's first entry after most of the group's disks came back without proof.
 *
 * <p>A replica that sees this skips some terms past the best log. Every later leader needs the vote of such a replica,
 * so it finds the gap before its own term, however often nodes restart in between. Many failed elections leave the same
 * gap, and then cost a needless leap.
 */
public record RecoveryMarker(int seconds, long random) {
    public static final int SKIPPED_TERMS = 16;

    static final int BYTES = Integer.BYTES + Long.BYTES;

    public static RecoveryMarker read(byte[] payload) {
        ByteReader in = new ByteReader(payload);
        return new RecoveryMarker(in.i32(), in.i64());
    }

    public byte[] toBytes() {
        return new ByteWriter(BYTES).i32(seconds).i64(random).toBytes();
    }
}
