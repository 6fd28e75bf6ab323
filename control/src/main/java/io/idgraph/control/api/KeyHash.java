package io.idgraph.control.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** The SHA-256 of a key, which is all that the cluster keeps of it. Keys are long and random, so it needs no salt. */
public record KeyHash(long first, long second, long third, long fourth) {
    public static KeyHash of(String key) {
        try {
            return read(new ByteReader(MessageDigest.getInstance("SHA-256").digest(key.getBytes(UTF_8))));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JVM must have SHA-256", e);
        }
    }

    public static KeyHash read(ByteReader in) {
        return new KeyHash(in.i64(), in.i64(), in.i64(), in.i64());
    }

    public void writeTo(ByteWriter out) {
        out.i64(first).i64(second).i64(third).i64(fourth);
    }

    /** The key's public name. */
    public String id() {
        return HexFormat.of().toHexDigits(first);
    }
}
