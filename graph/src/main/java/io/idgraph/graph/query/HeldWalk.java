package io.idgraph.graph.query;

import io.idgraph.graph.answer.HeldPage;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.query.ReadOp.Detail;
import io.idgraph.graph.result.HeldPair;
import io.idgraph.graph.result.Hold;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.PairRecord;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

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
    private boolean overtaken;
    private @Nullable Addresses addresses;
    private @Nullable Long lastBlock;
    private boolean blocked;

    /** Takes the pairs that touch one of the identifiers, or those that touch none. */
    private record Filter(List<Identifier> identifiers, boolean touching) {
        Filter {
            identifiers = identifiers.stream().map(Identifier::canonical).toList();
        }

        static Filter read(ByteReader in) {
            return new Filter(in.list(Identifier::read), in.bool());
        }

        void writeTo(ByteWriter out) {
            out.list(identifiers, Identifier::writeTo).bool(touching);
        }

        boolean takes(Hold hold) {
            HeldPair pair = hold.pair();
            return touching == (identifiers.contains(pair.a()) || identifiers.contains(pair.b()));
        }
    }

    public HeldWalk(Rounds rounds, long fromKey, int limit) {
        this.rounds = rounds;
        this.limit = limit;
        nextKey = fromKey;
    }

    public void listAllBut(List<Identifier> unwanted) {
        askNextRange(new Filter(unwanted, false));
    }

    /** Goes straight to the pairs if the identifier's profile lists them, and else looks through them all. */
    void listThoseOf(Identifier identifier) {
        identifier.writeTo(rounds.ask(Placement.HOME, ReadOp.LAST_BLOCK, (in, _) -> lastBlock = in.zigzag()));
        identifier.writeTo(rounds.ask(Placement.HOME, ReadOp.IS_BLOCKED, (in, _) -> blocked = in.bool()));
        List<Finding<Optional<List<Identifier>>>> findings = new ArrayList<>(1);
        rounds.whenAnswered(() -> {
            overtaken = !findings.getFirst().isProven();
            Optional<List<Identifier>> partners = findings.getFirst().detail();
            if (partners != null && partners.isEmpty()) {
                askNextRange(new Filter(List.of(identifier), true));
            } else {
                askPairs(identifier, partners == null ? List.of() : partners.get());
            }
        });
        findings.add(new Finder<>(rounds, Detail.HELD_PARTNERS, HeldWalk::readPartners)
                .find(Target.of(rounds.keys, identifier)));
    }

    public List<Hold> held() {
        return held;
    }

    /** The key at which the next page starts; {@link Keys#END} after the last. */
    public long nextKey() {
        return nextKey;
    }

    /** Must come before the listing, for a {@link #page}. */
    void findAddressesAfterwards() {
        rounds.whenAnswered(() -> Addresses.find(rounds, held, found -> addresses = found));
    }

    HeldPage page() {
        Addresses found = Objects.requireNonNull(addresses);
        if (overtaken || !found.areProven()) {
            throw new OvertakenException();
        }
        return new HeldPage(
                found.respelt(),
                nextKey == Keys.END ? null : Cursors.text(nextKey),
                lastBlock,
                blocked,
                rounds.commonPosition());
    }

    /** Answers {@link ReadOp#HELD_PAIRS}: the pairs, the key to go on from, and whether the page is full. */
    static void answer(Slice slice, ByteReader in, ByteWriter out) {
        long key = in.varint();
        long end = in.varint();
        int room = in.smallVarint();
        Filter filter = Filter.read(in);
        TreeMap<Long, List<Hold>> found = new TreeMap<>();
        for (int seen = 0; key < end && found.size() <= room && seen < PAIRS_SEEN_PER_QUESTION; ) {
            key = slice.walkPairs(key, PAIRS_PER_STEP, (pairKey, name, value) -> {
                Hold pair = pairKey < end ? PairRecord.hold(name, value) : null;
                if (pair != null && filter.takes(pair)) {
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
    private static <T> long take(SortedMap<Long, List<T>> byKey, int room, List<T> taken) {
        for (Map.Entry<Long, List<T>> entry : byKey.entrySet()) {
            if (taken.size() >= room) {
                return entry.getKey();
            }
            taken.addAll(entry.getValue());
        }
        return Keys.END;
    }

    private void askNextRange(Filter filter) {
        long end = Keys.firstKeyOf(rounds.placement.rangeEnd(Keys.point(nextKey)));
        ByteWriter question = rounds.askOwnerOf(nextKey, ReadOp.HELD_PAIRS, (in, _) -> {
            held.addAll(in.list(Hold::read));
            nextKey = in.varint();
            boolean full = in.bool();
            roundsLeft -= nextKey < end ? ROUNDS_PER_FRUITLESS_QUESTION : 1;
            if (!full && nextKey != Keys.END && roundsLeft > 0) {
                askNextRange(filter);
            }
        });
        question.varint(nextKey).varint(end);
        filter.writeTo(question.varint(Math.max(0, limit - held.size())));
    }

    private void askPairs(Identifier identifier, List<Identifier> partners) {
        TreeMap<Long, List<Pair>> byKey = new TreeMap<>();
        for (Identifier partner : partners) {
            Pair pair = Pair.canonical(identifier, partner);
            if (pair.key(rounds.keys) >= nextKey) {
                byKey.computeIfAbsent(pair.key(rounds.keys), _ -> new ArrayList<>(1))
                        .add(pair);
            }
        }
        List<Pair> wanted = new ArrayList<>();
        nextKey = take(byKey, limit, wanted);
        Map<Pair, Hold> replies = new TreeMap<>();
        rounds.whenAnswered(() -> held.addAll(replies.values()));
        wanted.forEach(pair -> pair.ifHeld(rounds, hold -> replies.put(pair, hold)));
    }

    /** Empty if there are too many for the profile to list. */
    private static Optional<List<Identifier>> readPartners(ByteReader in) {
        return in.bool() ? Optional.of(in.list(Identifier::read)) : Optional.empty();
    }
}
