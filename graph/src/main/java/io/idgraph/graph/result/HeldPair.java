package io.idgraph.graph.result;

import io.idgraph.graph.identifier.Identifier;

/** A held pair, the stronger identifier first, with the reason from its last try. */
public record HeldPair(Identifier a, Identifier b, HoldReason reason) {
    /** The pair with these ends, in either order. */
    public static HeldPair of(Identifier one, Identifier other, HoldReason reason) {
        boolean inOrder = Identifier.STRONGEST_FIRST.compare(one, other) < 0;
        return new HeldPair(inOrder ? one : other, inOrder ? other : one, reason);
    }
}
