package io.idgraph.graph.query;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Claim;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;

/** One page of a walk over the pair table, for the retractions that are stored under their ends' text. */
public final class RetractedPairs {
    private static final int PAIRS_PER_PAGE = 2048;
    private static final int PAIRS_PER_STEP = 512;

    private final List<Pair> pairs = new ArrayList<>();
    private long nextKey;

    /** The page is filled once the slice has answered. */
    public RetractedPairs(Rounds rounds, long fromKey) {
        rounds.askOwnerOf(fromKey, ReadOp.RETRACTED_PAIRS, (in, _) -> {
                    pairs.addAll(in.list(from -> Pair.of(Identifier.read(from), Identifier.read(from))));
                    nextKey = in.varint();
                })
                .varint(fromKey)
                .varint(rounds.endOfRange(fromKey));
    }

    public List<Pair> pairs() {
        return pairs;
    }

    /** {@link Keys#END} after the last page. */
    public long nextKey() {
        return nextKey;
    }

    static void answer(Slice slice, ByteReader in, ByteWriter out) {
        answer(slice, in.varint(), in.varint(), (_, value) -> Claim.retractionIn(value) != null, out);
    }

    /** Writes the names of a page's pairs that pass a test of name and value, and the key at which the next page starts. */
    static void answer(Slice slice, long from, long to, BiPredicate<byte[], byte[]> wanted, ByteWriter out) {
        long key = from;
        long end = Math.min(to, Keys.END);
        List<byte[]> names = new ArrayList<>();
        for (int seen = 0; key < end && seen < PAIRS_PER_PAGE; seen += PAIRS_PER_STEP) {
            key = slice.walkPairs(key, PAIRS_PER_STEP, (pairKey, name, value) -> {
                if (pairKey < end && !Claim.isPastEntry(value) && wanted.test(name, value)) {
                    names.add(name);
                }
            });
        }
        out.list(names, (name, item) -> item.raw(name)).varint(Math.min(key, end));
    }
}
