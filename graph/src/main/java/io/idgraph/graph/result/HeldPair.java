package io.idgraph.graph.result;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** A held pair, the stronger identifier first, with the reason from its last try. */
public record HeldPair(Identifier a, Identifier b, HoldReason reason) {
    public static HeldPair read(ByteReader in) {
        return new HeldPair(Identifier.read(in), Identifier.read(in), in.constant(HoldReason.values()));
    }

    public void writeTo(ByteWriter out) {
        out.raw(a.packed()).raw(b.packed()).constant(reason);
    }
}
