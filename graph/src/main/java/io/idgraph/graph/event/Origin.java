package io.idgraph.graph.event;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.LittleEndian;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Who sent some events, and when they arrived. In a batch it is a marker before an event, which holds until
 * the next marker. This is a stored format:
 *
 * <pre>
 * marker  MARKER, the key in 8 bytes and the time in 6; or NONE alone, before the system's own events
 * </pre>
 *
 * @param key the number that a key's ID spells in hex, or {@link #CLUSTER_ADMIN}
 */
public record Origin(long key, long receivedAt) {
    /** A person may have chosen that key, so no part of its hash is shown. */
    public static final long CLUSTER_ADMIN = 0;

    /** In place of the time, from a node whose clock was unconfirmed. It takes no event whose rules read that. */
    public static final long UNDATED = 0;

    public static final int MARKER_BYTES = 15;

    /** As an event's header, both would have the last op code, which is kept free. */
    private static final int MARKER = 0x7F;

    static final int NONE = 0xFF;

    public static @Nullable Origin read(ByteReader in) {
        int start = in.position();
        in.skip(markerBytes(in.u8()) - 1);
        return at(in.array(), start);
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.u8(MARKER)
                .i64(key)
                .i32((int) receivedAt)
                .u8((int) (receivedAt >>> 32))
                .u8((int) (receivedAt >>> 40));
    }

    public String keyId() {
        return key == CLUSTER_ADMIN ? "admin" : HexFormat.of().toHexDigits(key);
    }

    static boolean isMarker(int firstByte) {
        return (firstByte & MARKER) == MARKER;
    }

    static int markerBytes(int firstByte) {
        return firstByte == MARKER ? MARKER_BYTES : 1;
    }

    static @Nullable Origin at(byte[] bytes, int marker) {
        return bytes[marker] != MARKER
                ? null
                : new Origin(
                        LittleEndian.getLong(bytes, marker + 1),
                        LittleEndian.getLong(bytes, marker + MARKER_BYTES - Long.BYTES) >>> 16);
    }
}
