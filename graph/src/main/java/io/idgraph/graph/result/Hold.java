package io.idgraph.graph.result;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * All that is remembered of a held pair.
 *
 * @param ts its mark, if it has one
 * @param wasLinked whether it was linked until a block cut it
 * @param nextAge as in its record, by which a reader can tell that an end has been removed since
 */
public record Hold(HeldPair pair, @Nullable Long ts, boolean wasLinked, long nextAge) {
    public static Hold read(ByteReader in) {
        HeldPair pair = new HeldPair(Identifier.read(in), Identifier.read(in), in.constant(HoldReason.values()));
        return new Hold(pair, in.optional(ByteReader::zigzag), in.bool(), in.varint());
    }

    public void writeTo(ByteWriter out) {
        out.raw(pair.a().packed()).raw(pair.b().packed()).constant(pair.reason());
        out.optional(ts, (time, to) -> to.zigzag(time)).bool(wasLinked).varint(nextAge);
    }

    public Hold respelt(UnaryOperator<Identifier> spelling) {
        return new Hold(
                HeldPair.of(spelling.apply(pair.a()), spelling.apply(pair.b()), pair.reason()), ts, wasLinked, nextAge);
    }
}
