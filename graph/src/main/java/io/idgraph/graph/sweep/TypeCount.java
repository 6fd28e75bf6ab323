package io.idgraph.graph.sweep;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * What a tenant has of one type.
 *
 * @param undated how many identifiers no event with a usable time has named
 * @param isPresent whether it has any identifier of the type
 */
public record TypeCount(String type, long undated, boolean isPresent) {
    public static TypeCount read(ByteReader in) {
        return new TypeCount(in.string(), in.varint(), in.bool());
    }

    public void writeTo(ByteWriter out) {
        out.string(type).varint(undated).bool(isPresent);
    }
}
