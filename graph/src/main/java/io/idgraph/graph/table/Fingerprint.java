package io.idgraph.graph.table;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/**
 * All that is kept of an erased identifier. It can stand for the identifier in an event, as one of the type
 * {@code #erased}, which no sender can spell. This is a stored format.
 *
 * @param key the identifier's own, so that it leads to the same records
 * @param digest of SHA-256 under the tenant's seed. The fast hashes can be undone for short values
 */
public record Fingerprint(long key, long digest) {
    public static final String PREFIX = "#erased:";

    private static final int KEY_BYTES = Keys.BITS / Byte.SIZE;
    private static final byte[] ZERO = new Fingerprint(0, 0).asIdentifier().packed();
    private static final int KEY_AT = ZERO.length - KEY_BYTES - Long.BYTES;

    public static Fingerprint of(Keys keys, Identifier identifier) {
        byte[] packed = identifier.packed();
        if (isAt(packed, 0)) {
            return new Fingerprint(keyAt(packed, 0), ByteBuffer.wrap(packed).getLong(KEY_AT + KEY_BYTES));
        }
        return ofBytes(keys, keys.identifier(packed), identifier.canonical().packed());
    }

    /** For text that may have an erased value in it. */
    public static Fingerprint ofText(Keys keys, String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return ofBytes(keys, keys.op(bytes, 0, bytes.length).key(), bytes);
    }

    /** Whether the packed identifier here is a fingerprint. */
    public static boolean isAt(byte[] packed, int offset) {
        return packed[offset] == ZERO[0]
                && packed[offset + 2] == ZERO[2]
                && PackedIdentifier.length(packed, offset) == ZERO.length;
    }

    public static Fingerprint read(ByteReader in) {
        return new Fingerprint(in.varint() & (Keys.END - 1), in.i64());
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.varint(key).i64(digest);
    }

    public Identifier asIdentifier() {
        return Identifier.of(toString());
    }

    @Override
    public String toString() {
        return PREFIX
                + HexFormat.of().toHexDigits(key, 2 * KEY_BYTES)
                + HexFormat.of().toHexDigits(digest);
    }

    static long keyAt(byte[] packed, int offset) {
        return ByteBuffer.wrap(packed).getLong(offset + KEY_AT) >>> (Long.SIZE - Keys.BITS);
    }

    private static Fingerprint ofBytes(Keys keys, long key, byte[] bytes) {
        try {
            byte[] keyed = new ByteWriter().i64(keys.seed()).raw(bytes).toBytes();
            return new Fingerprint(
                    key,
                    ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(keyed))
                            .getLong());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform has SHA-256", e);
        }
    }
}
