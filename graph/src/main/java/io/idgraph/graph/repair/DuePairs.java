package io.idgraph.graph.repair;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.query.Finder;
import io.idgraph.graph.query.HeldPartners;
import io.idgraph.graph.query.HeldWalk;
import io.idgraph.graph.query.Pair;
import io.idgraph.graph.query.ReadOp;
import io.idgraph.graph.query.Rounds;
import io.idgraph.graph.result.Hold;
import io.idgraph.graph.state.RepairTask;
import io.idgraph.graph.table.Keys;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Finds, a bounded number at a time, the held pairs that a range of tasks calls for. A pair may come more than once. */
final class DuePairs {
    /** For a pair that is retried even if it cannot link, so that its reason is no longer a block that is gone. */
    static final long UNBLOCKED = -1;

    static final int PAIRS_PER_STEP = 2048;

    private static final long NO_SWEEP = Long.MAX_VALUE;
    private static final int TASKS_PER_STEP = 256;
    private static final int FIRST_PART_BYTES = 4 << 10;
    private static final int LATER_PART_BYTES = 256 << 10;
    private static final int PAIRS_PER_PAGE = 32;
    /** A smaller profile that several tasks name is cheaper to read again than to remember. */
    private static final int HOLDERS_REMEMBERED_FROM = 16;

    /** A member whose partners are being read. */
    private record Holder(HeldPartners partners, long splitFrom, long nextPage) {}

    /** A piece with too many such members for one reply. */
    private record Rest(Identifier member, long splitFrom, long fromAge) {}

    private record Version(long id, long version) {}

    private final long endTask;
    private final Deque<Holder> holders = new ArrayDeque<>();
    private final Deque<Rest> rests = new ArrayDeque<>();
    private final Map<Version, Long> piecesRead = new HashMap<>();
    private final Map<Identifier, Long> unlisted = new TreeMap<>();
    private long nextTask;
    private long sweepFrom = NO_SWEEP;
    private long walkKey;

    DuePairs(long firstTask, long endTask) {
        nextTask = firstTask;
        this.endTask = endTask;
    }

    boolean isOver() {
        return holders.isEmpty() && rests.isEmpty() && nextTask == endTask && !needsWalk();
    }

    /**
     * Fills the map as the slices answer. Each pair, in its canonical spelling, comes with {@link #UNBLOCKED}, or else with
     * the position from which one of its ends must have been in a split for it to count.
     */
    void findSome(Rounds rounds, Map<Pair, Long> due) {
        rounds.whenAnswered(() -> readHolders(rounds, due));
        if (!holders.isEmpty()) {
            return;
        }
        if (!rests.isEmpty()) {
            Rest rest = rests.remove();
            findPieces(rounds, Map.of(rest.member, rest.splitFrom), rest.fromAge, LATER_PART_BYTES);
        } else if (nextTask < endTask) {
            long first = nextTask;
            nextTask = Math.min(endTask, first + TASKS_PER_STEP);
            List<RepairTask> tasks = new ArrayList<>();
            rounds.whenAnswered(() -> begin(rounds, tasks));
            rounds.ask(Placement.HOME, ReadOp.RETRY_TASKS, (in, _) -> tasks.addAll(in.list(RepairTask::read)))
                    .varint(first)
                    .varint(nextTask);
        } else if (needsWalk()) {
            walk(rounds, due);
        }
    }

    private void begin(Rounds rounds, List<RepairTask> tasks) {
        tasks.stream()
                .filter(task -> task.cause() == RepairTask.Cause.SWEEP)
                .forEach(task -> sweepFrom = Math.min(sweepFrom, task.position()));
        findPieces(rounds, RepairTask.earliestSplits(tasks), 0, FIRST_PART_BYTES);
        Finder.findAll(
                rounds,
                () -> new Finder<>(rounds, ReadOp.Detail.HELD_PARTNERS, in -> in.list(HeldPartners::read)),
                membersOf(tasks, RepairTask.Cause.UNBLOCK),
                found -> found.values().stream()
                        .flatMap(List::stream)
                        .distinct()
                        .forEach(partners -> add(partners, UNBLOCKED)));
    }

    static List<Identifier> membersOf(List<RepairTask> tasks, RepairTask.Cause cause) {
        return tasks.stream()
                .filter(task -> task.cause() == cause)
                .map(task -> Objects.requireNonNull(task.member()).canonical())
                .distinct()
                .toList();
    }

    private void findPieces(Rounds rounds, Map<Identifier, Long> splits, long fromAge, int bytesMax) {
        byte[] question = HeldPartners.OfProfile.question(fromAge, bytesMax);
        Finder.findAll(
                rounds,
                () -> new Finder<>(rounds, ReadOp.Detail.HELD_PARTNERS_OF_ALL, question, HeldPartners.OfProfile::read),
                splits.keySet(),
                found -> found.forEach((member, piece) -> {
                    long splitFrom = Objects.requireNonNull(splits.get(member));
                    boolean isLarge = piece.nextAge() != HeldPartners.OfProfile.END
                            || piece.members().size() >= HOLDERS_REMEMBERED_FROM
                            || piece.members().stream().anyMatch(each -> each.pages() > 0);
                    if (fromAge == 0 && isLarge && !noteRead(new Version(piece.id(), piece.version()), splitFrom)) {
                        return;
                    }
                    piece.members().forEach(partners -> add(partners, splitFrom));
                    if (piece.nextAge() != HeldPartners.OfProfile.END) {
                        rests.add(new Rest(member, splitFrom, piece.nextAge()));
                    }
                }));
    }

    /** False if the piece has been read for a split that was no later. */
    private boolean noteRead(Version piece, long splitFrom) {
        boolean isNews = splitFrom < piecesRead.getOrDefault(piece, Long.MAX_VALUE);
        piecesRead.merge(piece, splitFrom, Math::min);
        return isNews;
    }

    private void add(HeldPartners partners, long splitFrom) {
        holders.add(new Holder(partners, splitFrom, 0));
        if (partners.hasUnlisted()) {
            unlisted.merge(partners.member().canonical(), splitFrom, Math::min);
        }
    }

    private void readHolders(Rounds rounds, Map<Pair, Long> due) {
        for (int expected = 0; expected < PAIRS_PER_STEP && !holders.isEmpty(); ) {
            Holder holder = holders.remove();
            HeldPartners partners = holder.partners;
            expected += holder.nextPage == 0 ? 1 + partners.listed().size() : PAIRS_PER_PAGE;
            partners.ask(
                    rounds,
                    holder.nextPage,
                    page -> page.forEach(partner ->
                            due.merge(Pair.canonical(partners.member(), partner), holder.splitFrom, Math::min)));
            if (holder.nextPage < partners.pages()) {
                holders.addFirst(new Holder(partners, holder.splitFrom, holder.nextPage + 1));
            }
        }
    }

    private boolean needsWalk() {
        return (sweepFrom != NO_SWEEP || !unlisted.isEmpty()) && walkKey < Keys.END;
    }

    /** What the earlier editions did not list is found only by reading the whole pair table. */
    private void walk(Rounds rounds, Map<Pair, Long> due) {
        HeldWalk walk =
                new HeldWalk(rounds, walkKey, PAIRS_PER_STEP, sweepFrom == NO_SWEEP ? unlisted.keySet() : List.of());
        rounds.whenAnswered(() -> {
            walkKey = walk.nextKey();
            for (Hold hold : walk.held()) {
                Pair pair = Pair.of(hold.pair().a(), hold.pair().b());
                due.put(
                        pair,
                        Math.min(
                                unlisted.getOrDefault(pair.a(), sweepFrom),
                                unlisted.getOrDefault(pair.b(), sweepFrom)));
            }
        });
    }
}
