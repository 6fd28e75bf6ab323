package io.idgraph.graph.repair;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.query.Finder;
import io.idgraph.graph.query.ReadOp;
import io.idgraph.graph.query.ReadPlanner;
import io.idgraph.graph.query.RepairBacklog;
import io.idgraph.graph.query.Rounds;
import io.idgraph.graph.state.RepairProgress;
import io.idgraph.graph.state.RepairTask;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Automatic repair, in bounded steps: blocks for hubs and parts for contested identifiers, and then retries. It changes
 * nothing itself, and a task leaves the home's queue only when all its events are saved. So whoever loses a step, or
 * this object, begins again with a new one.
 */
public final class RepairSearch {
    /** An identifier is blocked automatically at most once, so with one ID a late copy of that block is a duplicate. */
    private static final String BLOCK_ID = "auto-block";

    private static final String PART_ID_PREFIX = "auto-part-";
    private static final String RETRY_ID_PREFIX = "auto-retry-";
    /** Room for over 100,000 retries. */
    private static final long RETRY_BYTES_MAX = 24 << 20;

    private static final long NO_TURN = -1;

    private final long retryBytesMax;
    private @Nullable RetryJob job;
    /** The parts that were waiting when the cuts last got their turn. Retries wait for those, but not for later ones. */
    private long turnEndsAt = NO_TURN;

    private @Nullable Repairs step;

    public RepairSearch() {
        this(RETRY_BYTES_MAX);
    }

    RepairSearch(long retryBytesMax) {
        this.retryBytesMax = retryBytesMax;
    }

    /** The tenant must be still until the result is in, and the events of the step before must have been saved. */
    public ScatterGather<Repairs> nextStep(ReadPlanner reads) {
        Rounds rounds = reads.rounds();
        step = null;
        rounds.ask(Placement.HOME, ReadOp.REPAIR_BACKLOG, (in, _) -> begin(rounds, RepairBacklog.read(in)));
        return rounds.gather(() -> Objects.requireNonNull(step, "the search is not finished"));
    }

    private void begin(Rounds rounds, RepairBacklog backlog) {
        boolean cutsWait = !backlog.hubs().isEmpty() || !backlog.parts().isEmpty();
        boolean retriesWait = backlog.retriesDone() < backlog.retriesEnd();
        if (backlog.position() > rounds.position) {
            // The slices may not show the newest tasks' events yet.
            step = new Repairs(
                    EventBatch.of(List.of()), new RepairProgress(backlog.partsDone(), backlog.retriesDone()));
        } else if (cutsWait
                && (turnEndsAt == NO_TURN
                        || backlog.partsDone() < turnEndsAt
                        || backlog.isFullOfHubs()
                        || !retriesWait)) {
            turnEndsAt = turnEndsAt == NO_TURN || !retriesWait ? backlog.partsEnd() : turnEndsAt;
            cut(rounds, backlog);
        } else {
            turnEndsAt = NO_TURN;
            retry(rounds, backlog);
        }
    }

    private void cut(Rounds rounds, RepairBacklog backlog) {
        Finder.findAll(
                rounds,
                () -> new Finder<>(rounds, ReadOp.Detail.PROVISIONAL, in -> in.list(Identifier::read)),
                DuePairs.membersOf(backlog.parts(), RepairTask.Cause.CONTEST),
                found -> {
                    EventBatch.Builder events = new EventBatch.Builder();
                    backlog.hubs().stream()
                            .sorted(Retry.BY_TEXT)
                            .forEach(hub -> events.add(Op.BLOCK, BLOCK_ID, 0, List.of(hub)));
                    found.values().stream()
                            .flatMap(List::stream)
                            .distinct()
                            .sorted(Retry.BY_TEXT)
                            .forEach(contested ->
                                    events.add(Op.PART, PART_ID_PREFIX + rounds.position, 0, List.of(contested)));
                    step = new Repairs(
                            events.build(),
                            new RepairProgress(
                                    backlog.partsDone() + backlog.parts().size(), backlog.retriesDone()));
                });
    }

    private void retry(Rounds rounds, RepairBacklog backlog) {
        RetryJob current = job != null && job.isFor(backlog) ? job : new RetryJob(backlog, retryBytesMax);
        job = current;
        current.step(rounds, retries -> {
            EventBatch.Builder events = new EventBatch.Builder();
            for (Retry retry : retries) {
                events.add(
                        Op.RETRY,
                        RETRY_ID_PREFIX + retry.seenAt(),
                        retry.mark() == Marks.NONE ? 0 : retry.mark(),
                        List.of(retry.pair().a(), retry.pair().b()));
            }
            step = new Repairs(events.build(), new RepairProgress(backlog.partsDone(), current.tasksDone()));
            job = current.isDone() ? null : current;
        });
    }
}
