package io.idgraph.graph.answer;

import io.idgraph.graph.result.Hold;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some held pairs. Each page costs bounded work, so one may be short, or even empty, and still not be the last.
 *
 * @param cursor where the next page starts; null at the end
 * @param lastBlock if the pairs are one identifier's, its last block, for {@link Hold#isDueToBlock}
 * @param blocked if the pairs are one identifier's, whether that block is in force
 * @param asOf the position at which the whole page holds
 */
public record HeldPage(
        List<Hold> held, @Nullable String cursor, @Nullable Long lastBlock, boolean blocked, long asOf) {
    public static HeldPage read(ByteReader in) {
        return new HeldPage(
                in.list(Hold::read),
                in.optional(ByteReader::string),
                in.optional(ByteReader::zigzag),
                in.bool(),
                in.varint());
    }

    public void writeTo(ByteWriter out) {
        out.list(held, Hold::writeTo)
                .optionalString(cursor)
                .optional(lastBlock, (block, to) -> to.zigzag(block))
                .bool(blocked)
                .varint(asOf);
    }
}
