package io.idgraph.control.api;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which tenant this is, in any cluster and under any name. A recovery keeps it. A restored copy is a child of its
 * source: the two share a seed and a past, but what happens to one does not concern the other.
 *
 * @param ancestors the parent first
 */
public record TenantLineage(long id, List<Long> ancestors) {
    /** For a tenant that was never restored. The ID shows in the archive's names, and so must not give the seed away. */
    public static TenantLineage ofSeed(long seed) {
        return new TenantLineage(KeyHash.of("lineage " + seed).first(), List.of());
    }

    public static TenantLineage read(ByteReader in) {
        return new TenantLineage(in.i64(), List.copyOf(in.list(ByteReader::i64)));
    }

    public void writeTo(ByteWriter out) {
        out.i64(id).list(ancestors, (ancestor, item) -> item.i64(ancestor));
    }

    public TenantLineage child(long childId) {
        return new TenantLineage(
                childId, Stream.concat(Stream.of(id), ancestors.stream()).toList());
    }

    public long root() {
        return ancestors.isEmpty() ? id : ancestors.getLast();
    }

    /** True of its own ID too. */
    public boolean descendsFrom(long other) {
        return id == other || ancestors.contains(other);
    }

    /** Sixteen hexadecimal digits. */
    public String text() {
        return HexFormat.of().toHexDigits(id);
    }
}
