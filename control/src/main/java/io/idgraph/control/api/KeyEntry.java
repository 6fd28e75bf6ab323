package io.idgraph.control.api;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/**
 * A key.
 *
 * @param tenant whose it is, or {@link #EVERY_TENANT}
 * @param name its maker's reminder of what it is for; may be empty
 * @param types those of the members that it may list, though its scope lists none
 */
public record KeyEntry(
        KeyHash hash, String tenant, KeyScope scope, long createdMillis, String name, List<String> types) {
    /** No tenant can have this name. */
    public static final String EVERY_TENANT = "*";

    /** Comes before the scope, where a release that would pass over the types fails to read the key. */
    private static final int HAS_TYPES = 0x80;

    public KeyEntry(KeyHash hash, String tenant, KeyScope scope, long createdMillis, String name) {
        this(hash, tenant, scope, createdMillis, name, List.of());
    }

    public static KeyEntry read(ByteReader in) {
        return read(in, true);
    }

    /** As stored up to release 0.2.0. */
    public static KeyEntry readUnnamed(ByteReader in) {
        return read(in, false);
    }

    public void writeTo(ByteWriter out) {
        hash.writeTo(out);
        out.string(tenant);
        if (!types.isEmpty()) {
            out.u8(HAS_TYPES).list(types, (type, to) -> to.string(type));
        }
        out.constant(scope).zigzag(createdMillis).string(name);
    }

    /** An archive can have keys that some nodes of the cluster that reads it could not. */
    public boolean fitsLevel(int level) {
        return types.isEmpty() || Feature.TYPED_LOOKUPS.isOnAt(level);
    }

    public String id() {
        return hash.id();
    }

    private static KeyEntry read(ByteReader in, boolean named) {
        KeyHash hash = KeyHash.read(in);
        String tenant = in.string();
        List<String> types = in.skipIf(HAS_TYPES) ? in.list(ByteReader::string) : List.of();
        return new KeyEntry(hash, tenant, in.constant(KeyScope.values()), in.zigzag(), named ? in.string() : "", types);
    }
}
