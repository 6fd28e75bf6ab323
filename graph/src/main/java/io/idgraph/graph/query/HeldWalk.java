package io.idgraph.graph.query;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.result.Hold;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Claim;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** One page of held pairs, in the order of their keys, which stays the same however the tenant is spread. */
public final class HeldWalk {
    private static final int ROUNDS_MAX = 64;
    /** Retracted pairs share the table, so a slice may have to look at many to find a few. */
    private static final int PAIRS_SEEN_PER_QUESTION = 8192;

    /** A whole tenant answers all rounds in one go on the loop, so a page may have only a few that search in vain. */
    private static final int ROUNDS_PER_FRUITLESS_QUESTION = 32;

    private static final int PAIRS_PER_STEP = 512;

    private final Rounds rounds;
    private final int limit;
    private final List<Hold> held = new ArrayList<>();
    private long nextKey;
    private int roundsLeft = ROUNDS_MAX;

    /** Takes only the pairs that touch one of these identifiers, unless there are none. */
    public HeldWalk(Rounds rounds, long fromKey, int limit, Collection<Identifier> touching) {
        this.rounds = rounds;
        this.limit = limit;
        nextKey = fromKey;
        askNextRange(touching.stream().map(Identifier::canonical).toList());
    }

    public List<Hold> held() {
        return held;
    }

    /** The key at which the next page starts; {@link Keys#END} after the last. */
    public long nextKey() {
        return nextKey;
    }

    /** Answers {@link ReadOp#HELD_PAIRS}: the pairs, the key to go on from, and whether the page is full. */
    static void answer(Slice slice, ByteReader in, ByteWriter out) {
        long key = in.varint();
        long end = in.varint();
        int room = in.smallVarint();
        Set<Identifier> touching = new HashSet<>(in.list(Identifier::read));
        TreeMap<Long, List<Hold>> found = new TreeMap<>();
        for (int seen = 0; key < end && found.size() <= room && seen < PAIRS_SEEN_PER_QUESTION; ) {
            key = slice.walkPairs(key, PAIRS_PER_STEP, (pairKey, name, value) -> {
                Hold pair = pairKey < end ? Claim.hold(name, value) : null;
                if (pair != null
                        && (touching.isEmpty()
                                || touching.contains(pair.pair().a())
                                || touching.contains(pair.pair().b()))) {
                    found.computeIfAbsent(pairKey, _ -> new ArrayList<>(1)).add(pair);
                }
            });
            seen += PAIRS_PER_STEP;
        }
        List<Hold> taken = new ArrayList<>();
        long firstLeftOut = take(found, room, taken);
        out.list(taken, Hold::writeTo)
                .varint(Math.min(firstLeftOut, Math.min(key, end)))
                .bool(firstLeftOut != Keys.END);
    }

    /** Takes whole keys while there is room, and returns the first key left out, or {@link Keys#END}. */
    static <T> long take(SortedMap<Long, List<T>> byKey, int room, List<T> taken) {
        for (Map.Entry<Long, List<T>> entry : byKey.entrySet()) {
            if (taken.size() >= room) {
                return entry.getKey();
            }
            taken.addAll(entry.getValue());
        }
        return Keys.END;
    }

    private void askNextRange(List<Identifier> touching) {
        long end = rounds.endOfRange(nextKey);
        ByteWriter question = rounds.askOwnerOf(nextKey, ReadOp.HELD_PAIRS, (in, _) -> {
            held.addAll(in.list(Hold::read));
            nextKey = in.varint();
            boolean full = in.bool();
            roundsLeft -= nextKey < end ? ROUNDS_PER_FRUITLESS_QUESTION : 1;
            if (!full && nextKey != Keys.END && roundsLeft > 0) {
                askNextRange(touching);
            }
        });
        question.varint(nextKey).varint(end);
        question.varint(Math.max(0, limit - held.size())).list(touching, Identifier::writeTo);
    }
}
