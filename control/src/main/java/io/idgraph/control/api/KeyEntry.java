package io.idgraph.control.api;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** One of a tenant's keys. */
public record KeyEntry(KeyHash hash, String tenant, KeyScope scope, long createdMillis) {
    public static KeyEntry read(ByteReader in) {
        return new KeyEntry(KeyHash.read(in), in.string(), in.constant(KeyScope.values()), in.zigzag());
    }

    public void writeTo(ByteWriter out) {
        hash.writeTo(out);
        out.string(tenant).constant(scope).zigzag(createdMillis);
    }

    public String id() {
        return hash.id();
    }
}
