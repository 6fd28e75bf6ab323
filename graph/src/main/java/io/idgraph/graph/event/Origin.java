package io.idgraph.graph.event;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.LittleEndian;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Who sent some events, and when they arrived. No rule reads it.
 *
 * @param key the number that a key's ID spells in hex, or one of the constants here
 */
public record Origin(long key, long receivedAt) {
    public static final long SYSTEM = 0;

    /** A person may have chosen that key, so no part of its hash is shown. */
    public static final long CLUSTER_ADMIN = 1;

    static final int BYTES = Long.BYTES + 6;

    public static Origin system(long nowMillis) {
        return new Origin(SYSTEM, nowMillis);
    }

    public static Origin read(ByteReader in) {
        return at(in.array(), in.skip(BYTES));
    }

    static Origin at(byte[] bytes, int offset) {
        return new Origin(
                LittleEndian.getLong(bytes, offset), LittleEndian.getLong(bytes, offset + BYTES - Long.BYTES) >>> 16);
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.i64(key).i32((int) receivedAt).u8((int) (receivedAt >>> 32)).u8((int) (receivedAt >>> 40));
    }

    /** Null for the system's own entries. */
    public @Nullable String keyId() {
        if (key == SYSTEM) {
            return null;
        }
        return key == CLUSTER_ADMIN ? "admin" : HexFormat.of().toHexDigits(key);
    }
}
