package io.idgraph.graph.query;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.result.Hold;
import io.idgraph.graph.state.PairRecord;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Two identifiers, the stronger first. Pairs of stronger types come first, since they are the better evidence. */
public record Pair(Identifier a, Identifier b) implements Comparable<Pair> {
    private static final Comparator<Pair> ORDER = Comparator.comparing((Pair pair) -> pair.a.countsAs())
            .thenComparing(pair -> pair.b.countsAs())
            .thenComparing(Pair::a)
            .thenComparing(Pair::b);

    public static Pair of(Identifier one, Identifier other) {
        return Identifier.STRONGEST_FIRST.compare(one, other) < 0 ? new Pair(one, other) : new Pair(other, one);
    }

    /** The pair as the pair table spells it, so that it is equal to itself in any other spelling. */
    public static Pair canonical(Identifier one, Identifier other) {
        return of(one.canonical(), other.canonical());
    }

    /** A profile's held pairs, or empty if it has too many to list. */
    public static Optional<List<Pair>> readIfListed(ByteReader in) {
        if (!in.bool()) {
            return Optional.empty();
        }
        List<Pair> pairs = new ArrayList<>();
        for (int ends = in.count(); ends > 0; ends -= 2) {
            pairs.add(canonical(Identifier.read(in), Identifier.read(in)));
        }
        return Optional.of(pairs);
    }

    /** Asks the pair table, and calls the taker if the pair is held. */
    public void ifHeld(Rounds rounds, Consumer<Hold> taker) {
        long key = key(rounds.keys);
        rounds.askOwnerOf(key, ReadOp.PAIR, (in, _) -> {
                    if (in.bool()) {
                        taker.accept(Hold.read(in));
                    }
                })
                .i64(key)
                .blob(PairRecord.name(a.packed(), 0, b.packed(), 0));
    }

    long key(Keys keys) {
        return keys.pair(keys.identifier(a.packed()), keys.identifier(b.packed()));
    }

    @Override
    public int compareTo(Pair other) {
        return ORDER.compare(this, other);
    }
}
