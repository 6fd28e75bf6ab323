package io.idgraph.control.api;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * A key.
 *
 * @param tenant whose it is, or {@link #EVERY_TENANT}
 * @param name its maker's reminder of what it is for; may be empty
 */
public record KeyEntry(KeyHash hash, String tenant, KeyScope scope, long createdMillis, String name) {
    /** No tenant can have this name. */
    public static final String EVERY_TENANT = "*";

    public static KeyEntry read(ByteReader in) {
        return read(in, true);
    }

    /** As stored up to release 0.2.0. */
    public static KeyEntry readUnnamed(ByteReader in) {
        return read(in, false);
    }

    public void writeTo(ByteWriter out) {
        hash.writeTo(out);
        out.string(tenant).constant(scope).zigzag(createdMillis).string(name);
    }

    public String id() {
        return hash.id();
    }

    private static KeyEntry read(ByteReader in, boolean named) {
        return new KeyEntry(
                KeyHash.read(in), in.string(), in.constant(KeyScope.values()), in.zigzag(), named ? in.string() : "");
    }
}
