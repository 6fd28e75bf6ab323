package io.idgraph.cluster.stats;

import io.idgraph.graph.answer.Stats;
import io.idgraph.graph.query.SliceCount;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * Gives all of a loop's counts one short step at a time, in turn. They are not charged to the {@code ReadMeter}, which would
 * then put off the tenant's lookups of members.
 */
final class CountingTurns {
    private static final long REST_MILLIS = 1;

    private record Job(SliceCount count, CompletableFuture<Stats> result) {}

    private final Loop loop;
    private final int workPerStep;
    private final Deque<Job> jobs = new ArrayDeque<>();
    private boolean isScheduled;

    CountingTurns(Loop loop, int workPerStep) {
        this.loop = loop;
        this.workPerStep = workPerStep;
    }

    /** Failing the result stops the work. */
    CompletableFuture<Stats> run(SliceCount count) {
        var job = new Job(count, new CompletableFuture<>());
        Futures.whenDone(job.result, (_, _) -> job.count.close());
        jobs.add(job);
        scheduleStep();
        return job.result;
    }

    private void scheduleStep() {
        if (!isScheduled && !jobs.isEmpty()) {
            isScheduled = true;
            loop.schedule(REST_MILLIS, this::step);
        }
    }

    private void step() {
        isScheduled = false;
        Job job = jobs.poll();
        if (job != null && !job.result.isDone()) {
            try {
                advance(job);
            } catch (RuntimeException unexpected) {
                job.result.completeExceptionally(unexpected);
            }
        }
        scheduleStep();
    }

    private void advance(Job job) {
        if (job.count.isCutShort()) {
            job.result.completeExceptionally(new ServiceException(Failure.OVERTAKEN, "the slice has left this node"));
            return;
        }
        Stats stats = job.count.advance(workPerStep);
        if (stats == null) {
            jobs.add(job);
        } else {
            job.result.complete(stats);
        }
    }
}
