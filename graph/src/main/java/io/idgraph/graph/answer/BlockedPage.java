package io.idgraph.graph.answer;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some blocked identifiers.
 *
 * @param cursor where the next page starts; null at the end
 */
public record BlockedPage(
        long asOf, List<Identifier> blocked, @Nullable String cursor) {
    public static BlockedPage read(ByteReader in) {
        return new BlockedPage(in.varint(), in.list(Identifier::read), in.optional(ByteReader::string));
    }

    public void writeTo(ByteWriter out) {
        out.varint(asOf).list(blocked, Identifier::writeTo).optionalString(cursor);
    }
}
