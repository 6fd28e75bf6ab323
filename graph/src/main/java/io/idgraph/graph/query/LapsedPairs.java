package io.idgraph.graph.query;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Claim;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.state.PairRecord;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** One page of a walk over the pair table, for the retractions that a horizon covers and the held pairs of some identifiers. */
public final class LapsedPairs {

    private final List<Pair> pairs = new ArrayList<>();
    private long nextKey;

    /** The page is filled once the slice has answered. */
    public LapsedPairs(Rounds rounds, long fromKey, Horizons horizons, Collection<Identifier> due) {
        ByteWriter question = rounds.askOwnerOf(fromKey, ReadOp.LAPSED_PAIRS, (in, _) -> {
            pairs.addAll(in.list(from -> Pair.of(Identifier.read(from), Identifier.read(from))));
            nextKey = in.varint();
        });
        horizons.writeTo(question.varint(fromKey).varint(rounds.endOfRange(fromKey)));
        question.list(List.copyOf(due), Identifier::writeTo);
    }

    public List<Pair> pairs() {
        return pairs;
    }

    /** {@link Keys#END} after the last page. */
    public long nextKey() {
        return nextKey;
    }

    static void answer(Slice slice, ByteReader in, ByteWriter out) {
        long key = in.varint();
        long end = in.varint();
        Horizons horizons = Horizons.read(in);
        Set<Identifier> due = new HashSet<>(in.list(Identifier::read));
        RetractedPairs.answer(slice, key, end, (name, value) -> hasLapsed(name, value, horizons, due), out);
    }

    private static boolean hasLapsed(byte[] name, byte[] value, Horizons horizons, Set<Identifier> due) {
        int second = PackedIdentifier.length(name, 0);
        return Claim.read(value, false) == null
                ? PairRecord.of(value).mark() < Math.max(horizons.of(name, 0), horizons.of(name, second))
                : due.contains(Identifier.at(name, 0)) || due.contains(Identifier.at(name, second));
    }
}
