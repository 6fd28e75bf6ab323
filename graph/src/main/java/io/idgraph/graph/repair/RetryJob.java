package io.idgraph.graph.repair;

import io.idgraph.graph.policy.Limits;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.query.Pair;
import io.idgraph.graph.query.RepairBacklog;
import io.idgraph.graph.query.Rounds;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The retries for a range of tasks. Whoever comes first wins, so all are found before any is given out. If they do not fit
 * in memory, each pass over the tasks keeps the first of those that are left.
 */
final class RetryJob {
    private final Policy policy;
    private final Limits limits;
    private final long firstTask;
    private final long endTask;
    private final long bytesMax;
    private final NavigableSet<Retry> found = new TreeSet<>();
    private DuePairs pass;
    private long bytes;
    /** The last of the passes before. */
    private @Nullable Retry after;
    /** The first that this pass had no room for. */
    private @Nullable Retry leftOut;

    RetryJob(RepairBacklog backlog, long bytesMax) {
        this.bytesMax = bytesMax;
        policy = backlog.policy();
        limits = new Limits(policy);
        firstTask = backlog.retriesDone();
        endTask = backlog.retriesEnd();
        pass = new DuePairs(firstTask, endTask);
    }

    /** False if the policy has changed, or the tasks have been dealt with in some other way. */
    boolean isFor(RepairBacklog backlog) {
        return backlog.retriesDone() == firstTask && backlog.policy().equals(policy);
    }

    /** Hands over the next retries, which may be none, once the slices have answered. */
    void step(Rounds rounds, Consumer<List<Retry>> taker) {
        if (pass.isOver() && found.isEmpty()) {
            pass = new DuePairs(firstTask, endTask);
            leftOut = null;
        }
        rounds.whenAnswered(() -> taker.accept(pass.isOver() ? takeSome() : List.of()));
        if (!pass.isOver()) {
            Map<Pair, Long> due = new LinkedHashMap<>();
            rounds.whenAnswered(() -> RetryCandidates.pick(rounds, limits, due, this::keep));
            pass.findSome(rounds, due);
        }
    }

    boolean isDone() {
        return pass.isOver() && found.isEmpty() && leftOut == null;
    }

    /** The number of the first task that still waits. */
    long tasksDone() {
        return isDone() ? endTask : firstTask;
    }

    private void keep(Retry retry) {
        boolean isForThisPass =
                (after == null || retry.compareTo(after) > 0) && (leftOut == null || retry.compareTo(leftOut) < 0);
        bytes += isForThisPass && found.add(retry) ? retry.bytes() : 0;
        while (bytes > bytesMax && found.size() > 1) {
            leftOut = found.removeLast();
            bytes -= leftOut.bytes();
        }
    }

    private List<Retry> takeSome() {
        List<Retry> taken = new ArrayList<>();
        while (taken.size() < DuePairs.PAIRS_PER_STEP && !found.isEmpty()) {
            after = found.removeFirst();
            bytes -= after.bytes();
            taken.add(after);
        }
        return taken;
    }
}
