package io.idgraph.control.catalog;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** IDs that the catalog no longer lists. Their seeds tell whose they were, since a recovery keeps the seed. */
public final class EndedTenants {
    private final Map<Integer, Long> seeds = new TreeMap<>();

    public boolean contains(int id, long seed) {
        return Long.valueOf(seed).equals(seeds.get(id));
    }

    boolean contains(int id) {
        return seeds.containsKey(id);
    }

    @Nullable
    Long seedOf(int id) {
        return seeds.get(id);
    }

    Stream<Integer> ids() {
        return seeds.keySet().stream();
    }

    void add(int id, long seed) {
        seeds.put(id, seed);
    }

    void remove(int id) {
        seeds.remove(id);
    }

    void restore(ByteReader in) {
        in.list(item -> seeds.put(item.smallVarint(), item.i64()));
    }

    ByteWriter writeTo(ByteWriter out) {
        return out.list(
                seeds.entrySet(), (tenant, item) -> item.varint(tenant.getKey()).i64(tenant.getValue()));
    }
}
