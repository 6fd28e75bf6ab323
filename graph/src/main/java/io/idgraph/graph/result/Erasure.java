package io.idgraph.graph.result;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/**
 * What an erasure removed. For an unsuppress, it counts the suppressions that were lifted.
 *
 * @param heldPartners those that only held pairs tied to the erased identifiers. They stay
 * @param truncated whether there are more of those
 */
public record Erasure(long removed, List<Identifier> heldPartners, boolean truncated) {
    public static final int PARTNERS_LISTED_MAX = 1000;

    static Erasure read(ByteReader in) {
        return new Erasure(in.varint(), in.list(Identifier::read), in.bool());
    }

    void writeTo(ByteWriter out) {
        out.varint(removed).list(heldPartners, Identifier::writeTo).bool(truncated);
    }
}
