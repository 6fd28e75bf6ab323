package io.idgraph.graph.query;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.result.Hold;
import io.idgraph.graph.state.Claim;
import io.idgraph.graph.state.PairRecord;
import io.idgraph.graph.table.Keys;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Two identifiers, the stronger first. Pairs of stronger types come first. */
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

    /** Asks the pair table, and calls the taker if the pair is held. */
    public void ifHeld(Rounds rounds, Consumer<Claim> taker) {
        ask(
                rounds,
                (_, value) -> Optional.ofNullable(
                                Claim.read(value, a.countsAs() == Kind.EMAIL || b.countsAs() == Kind.EMAIL))
                        .ifPresent(taker));
    }

    /** The same, for the pair as users see it. */
    void ifListedAsHeld(Rounds rounds, Consumer<Hold> taker) {
        ask(
                rounds,
                (name, value) -> Optional.ofNullable(Claim.hold(name, value)).ifPresent(taker));
    }

    private void ask(Rounds rounds, BiConsumer<byte[], byte[]> nameAndValue) {
        long key = key(rounds.keys);
        byte[] name = PairRecord.name(a.packed(), 0, b.packed(), 0);
        rounds.askOwnerOf(key, ReadOp.PAIR, (in, _) -> {
                    if (in.bool()) {
                        nameAndValue.accept(name, in.blob());
                    }
                })
                .i64(key)
                .blob(name);
    }

    public long key(Keys keys) {
        return keys.pair(keys.identifier(a.packed()), keys.identifier(b.packed()));
    }

    @Override
    public int compareTo(Pair other) {
        return ORDER.compare(this, other);
    }
}
