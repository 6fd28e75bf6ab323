package io.idgraph.control.api;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * The end of a tenant. It holds for its lineage, under any name or number.
 *
 * @param tenant its number, by which its records are known where a directory that went back has never listed it
 * @param era past all its positions, so that a later tenant of this name can begin beyond them
 */
public record Deletion(int tenant, String name, TenantLineage lineage, int era) {
    public static Deletion read(ByteReader in) {
        return new Deletion(in.smallVarint(), in.string(), TenantLineage.read(in), in.smallVarint());
    }

    public void writeTo(ByteWriter out) {
        out.varint(tenant).string(name).add(lineage::writeTo).varint(era);
    }

    /** Whether it is of that tenant, or of one that was restored from it and took its name. */
    public boolean ends(String otherName, TenantLineage other) {
        return lineage.id() == other.id() || (name.equals(otherName) && lineage.descendsFrom(other.id()));
    }

    /** Whether the two stem from one tenant and have one name. It then ends the other too, unless that came later. */
    public boolean isOfNamesake(String otherName, TenantLineage other) {
        return name.equals(otherName) && lineage.root() == other.root();
    }
}
