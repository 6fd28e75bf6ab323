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
 * @param block the position at which the block began that cut or holds it, or 0 if that was not recorded
 */
public record Hold(HeldPair pair, @Nullable Long ts, boolean wasLinked, EmailTrust trust, long block) {
    public static Hold read(ByteReader in) {
        HeldPair pair = new HeldPair(Identifier.read(in), Identifier.read(in), in.constant(HoldReason.values()));
        return new Hold(
                pair, in.optional(ByteReader::zigzag), in.bool(), in.constant(EmailTrust.values()), in.varint());
    }

    public void writeTo(ByteWriter out) {
        out.raw(pair.a().packed()).raw(pair.b().packed()).constant(pair.reason());
        out.optional(ts, (time, to) -> to.zigzag(time))
                .bool(wasLinked)
                .constant(trust)
                .varint(block);
    }

    /** Whether the block that began at this position cut the pair, or held it back. */
    public boolean isDueToBlock(long position) {
        return (wasLinked || pair.reason() == HoldReason.BLOCKED) && block == position;
    }

    public Hold respelt(UnaryOperator<Identifier> spelling) {
        HeldPair shown = HeldPair.of(spelling.apply(pair.a()), spelling.apply(pair.b()), pair.reason());
        return new Hold(shown, ts, wasLinked, trust, block);
    }
}
