package io.idgraph.graph.query;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.table.Keys;
import java.util.Comparator;

/** Two identifiers, the stronger first. Pairs of stronger types come first, since they are the better evidence. */
public record Pair(Identifier a, Identifier b) implements Comparable<Pair> {
    private static final Comparator<Pair> ORDER = Comparator.comparing((Pair pair) -> pair.a.kind())
            .thenComparing(pair -> pair.b.kind())
            .thenComparing(Pair::a)
            .thenComparing(Pair::b);

    public static Pair of(Identifier one, Identifier other) {
        return one.compareTo(other) < 0 ? new Pair(one, other) : new Pair(other, one);
    }

    long key(Keys keys) {
        return keys.pair(keys.identifier(a.packed()), keys.identifier(b.packed()));
    }

    @Override
    public int compareTo(Pair other) {
        return ORDER.compare(this, other);
    }
}
