package io.idgraph.graph.query;

import io.idgraph.graph.answer.HeldPage;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.result.Hold;
import io.idgraph.graph.table.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One page of the tenant's held pairs, or of one identifier's, as users see it. */
final class HeldListing {
    private static final int PAGES_PER_ROUND = 1024;
    /** A page of partners that is full has about this many. */
    private static final int PARTNERS_PER_PAGE = 16;

    private final Rounds rounds;
    private final HeldCursor from;
    private final int limit;
    private final List<Hold> held = new ArrayList<>();
    private @Nullable HeldCursor next;
    private @Nullable Addresses addresses;
    private @Nullable Long lastBlock;
    private boolean blocked;
    private boolean overtaken;

    /** @throws IllegalArgumentException if the cursor is not one that a page gave */
    HeldListing(Rounds rounds, @Nullable Identifier identifier, @Nullable String cursor, int limit) {
        this.rounds = rounds;
        this.limit = limit;
        from = HeldCursor.parse(cursor);
        rounds.whenAnswered(() -> Addresses.find(rounds, held, found -> addresses = found));
        if (identifier != null) {
            listThoseOf(identifier);
        } else if (from.part() == HeldCursor.TABLE) {
            walk(List.of());
        } else {
            throw new IllegalArgumentException("cursor must be one that an earlier page gave");
        }
    }

    HeldPage page() {
        Addresses found = Objects.requireNonNull(addresses);
        if (overtaken || !found.areProven()) {
            throw new OvertakenException();
        }
        return new HeldPage(
                found.respelt(), next == null ? null : next.text(), lastBlock, blocked, rounds.commonPosition());
    }

    private void walk(List<Identifier> touching) {
        HeldWalk walk = new HeldWalk(rounds, from.key(), limit, touching);
        rounds.whenAnswered(() -> {
            held.addAll(walk.held());
            next = walk.nextKey() == Keys.END ? null : new HeldCursor(HeldCursor.TABLE, walk.nextKey());
        });
    }

    /** A listing ends in the way in which it began, so that no pair comes twice. */
    private void listThoseOf(Identifier identifier) {
        identifier.writeTo(rounds.ask(Placement.HOME, ReadOp.LAST_BLOCK, (in, _) -> lastBlock = in.zigzag()));
        identifier.writeTo(rounds.ask(Placement.HOME, ReadOp.IS_BLOCKED, (in, _) -> blocked = in.bool()));
        List<Finding<List<HeldPartners>>> findings = new ArrayList<>(1);
        rounds.whenAnswered(() -> {
            overtaken = !findings.getFirst().isProven();
            List<HeldPartners> found = findings.getFirst().detail();
            if (found == null) {
                return;
            }
            if (from.equals(HeldCursor.START) ? found.getFirst().hasUnlisted() : from.part() == HeldCursor.TABLE) {
                walk(List.of(identifier));
            } else {
                readPages(found.getFirst(), Math.max(0, from.part() - 1), PAGES_PER_ROUND, new ArrayList<>());
            }
        });
        findings.add(new Finder<>(rounds, ReadOp.Detail.HELD_PARTNERS, in -> in.list(HeldPartners::read))
                .find(Target.of(rounds.keys, identifier)));
    }

    /** Pages may have been emptied, so it reads more until it has enough pairs or has read its share. */
    private void readPages(HeldPartners partners, long first, long pagesLeft, List<Pair> wanted) {
        long count = Math.min(pagesLeft, 2 + (limit - wanted.size()) / PARTNERS_PER_PAGE + PAGES_PER_ROUND - pagesLeft);
        long end = Math.min(partners.pages() + 1, first + count);
        SortedMap<Long, List<Identifier>> pages = new TreeMap<>();
        rounds.whenAnswered(() -> {
            pages.forEach((page, listed) -> take(partners.member(), page, listed, wanted));
            if (next != null || end > partners.pages()) {
                askPairs(wanted);
            } else if (count < pagesLeft) {
                readPages(partners, end, pagesLeft - count, wanted);
            } else {
                next = new HeldCursor(end + 1, 0);
                askPairs(wanted);
            }
        });
        LongStream.range(first, end).forEach(page -> partners.ask(rounds, page, listed -> pages.put(page, listed)));
    }

    /** Takes whole keys while there is room. */
    private void take(Identifier member, long page, List<Identifier> partners, List<Pair> wanted) {
        SortedMap<Long, List<Pair>> byKey = new TreeMap<>();
        for (Identifier partner : partners) {
            Pair pair = Pair.canonical(member, partner);
            byKey.computeIfAbsent(pair.key(rounds.keys), _ -> new ArrayList<>(1))
                    .add(pair);
        }
        if (next == null) {
            long leftOut = HeldWalk.take(byKey.tailMap(page + 1 == from.part() ? from.key() : 0), limit, wanted);
            next = leftOut == Keys.END ? null : new HeldCursor(page + 1, leftOut);
        }
    }

    private void askPairs(List<Pair> wanted) {
        Map<Pair, Hold> replies = new TreeMap<>();
        rounds.whenAnswered(() -> held.addAll(replies.values()));
        wanted.forEach(pair -> pair.ifListedAsHeld(rounds, hold -> replies.put(pair, hold)));
    }
}
