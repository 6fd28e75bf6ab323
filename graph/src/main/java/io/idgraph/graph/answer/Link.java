package io.idgraph.graph.answer;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A linked pair.
 *
 * @param ts its mark: the newest time seen for it. Null if only a release has ever named the pair
 */
public record Link(Identifier a, Identifier b, @Nullable Long ts) {
    public static Link read(ByteReader in) {
        return new Link(Identifier.read(in), Identifier.read(in), in.optional(ByteReader::zigzag));
    }

    public void writeTo(ByteWriter out) {
        out.raw(a.packed()).raw(b.packed()).optional(ts, (time, to) -> to.zigzag(time));
    }
}
