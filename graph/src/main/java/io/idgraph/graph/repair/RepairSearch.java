package io.idgraph.graph.repair;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.query.Finder;
import io.idgraph.graph.query.Finding;
import io.idgraph.graph.query.HeldWalk;
import io.idgraph.graph.query.Pair;
import io.idgraph.graph.query.ReadOp;
import io.idgraph.graph.query.ReadOp.Detail;
import io.idgraph.graph.query.ReadPlanner;
import io.idgraph.graph.query.RepairBacklog;
import io.idgraph.graph.query.Rounds;
import io.idgraph.graph.query.Target;
import io.idgraph.graph.state.RepairProgress;
import io.idgraph.graph.state.RepairQueue.Piece;
import io.idgraph.graph.state.RepairQueue.Sweep;
import io.idgraph.wire.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * One bounded step of automatic repair: blocks for the suspects, and retries for the held pairs that a split may have
 * freed. It changes nothing itself, so a step that is lost with its leader is simply found again by the next.
 */
public final class RepairSearch {
    /** An identifier is blocked automatically at most once, so with one ID a late copy of that block is a duplicate. */
    private static final String BLOCK_ID = "auto-block";

    private static final String RETRY_ID_PREFIX = "auto-retry-";
    private static final int PAIRS_PER_STEP = 2048;

    private final Rounds rounds;
    private final List<Finding<Optional<List<Pair>>>> pieces = new ArrayList<>();
    private @Nullable HeldWalk sweepPage;
    private @Nullable Repairs repairs;

    /** The result is never overtaken. */
    public static ScatterGather<Repairs> nextStep(ReadPlanner reads) {
        Rounds rounds = reads.rounds();
        return rounds.gather(new RepairSearch(rounds)::repairs);
    }

    private RepairSearch(Rounds rounds) {
        this.rounds = rounds;
        rounds.ask(Placement.HOME, ReadOp.REPAIR_BACKLOG, (in, _) -> findHeldPairs(RepairBacklog.read(in)));
    }

    private Repairs repairs() {
        return Objects.requireNonNull(repairs, "the search is not finished");
    }

    /** Splits after the search's position are left for later, since the slices may not show them yet. */
    private void findHeldPairs(RepairBacklog backlog) {
        rounds.whenAnswered(() -> judge(backlog));
        Finder<Optional<List<Pair>>> finder = new Finder<>(rounds, Detail.HELD_PAIRS, RepairSearch::readPairs);
        for (Piece piece : backlog.pieces()) {
            if (piece.position() <= rounds.position) {
                pieces.add(finder.find(Target.of(rounds.keys, piece.member())));
            }
        }
        Sweep sweep = backlog.sweep();
        if (!sweep.isOver() && sweep.splitTo() <= rounds.position) {
            sweepPage = new HeldWalk(rounds, sweep.nextKey(), PAIRS_PER_STEP);
            sweepPage.listAllBut(backlog.blockedHubs());
        }
    }

    private void judge(RepairBacklog backlog) {
        RetryCandidates candidates = new RetryCandidates(rounds, backlog);
        int done = 0;
        long needsSweepFrom = 0;
        for (; done < pieces.size() && pieces.get(done).isProven() && candidates.size() < PAIRS_PER_STEP; done++) {
            Optional<List<Pair>> pairs = pieces.get(done).detail();
            if (pairs != null && pairs.isPresent()) {
                pairs.get().forEach(pair -> candidates.add(pair, RetryCandidates.ANY_SPLIT));
            } else if (pairs != null && needsSweepFrom == 0) {
                needsSweepFrom = backlog.pieces().get(done).position();
            }
        }
        Sweep sweep = backlog.sweep();
        if (sweepPage != null) {
            sweepPage
                    .held()
                    .forEach(hold ->
                            candidates.add(Pair.of(hold.pair().a(), hold.pair().b()), sweep.splitFrom()));
        }
        RepairProgress progress = new RepairProgress(
                backlog.piecesDone() + done,
                sweep.number(),
                sweepPage == null ? sweep.nextKey() : sweepPage.nextKey(),
                needsSweepFrom);
        candidates.findLinkable(linkable -> repairs = new Repairs(events(backlog.suspects(), linkable), progress));
    }

    private EventBatch events(List<Identifier> suspects, SortedMap<Pair, Long> linkable) {
        EventBatch.Builder events = new EventBatch.Builder();
        suspects.forEach(hub -> events.add(Op.BLOCK, BLOCK_ID, 0, List.of(hub)));
        linkable.forEach((pair, mark) ->
                events.add(Op.RETRY, RETRY_ID_PREFIX + rounds.position, mark, List.of(pair.a(), pair.b())));
        return events.build();
    }

    /** Empty if the profile has too many to list. */
    private static Optional<List<Pair>> readPairs(ByteReader in) {
        if (!in.bool()) {
            return Optional.empty();
        }
        List<Pair> pairs = new ArrayList<>();
        for (int ends = in.count(); ends > 0; ends -= 2) {
            pairs.add(Pair.canonical(Identifier.read(in), Identifier.read(in)));
        }
        return Optional.of(pairs);
    }
}
