package io.idgraph.cluster.shard;

import io.idgraph.graph.result.Outcomes;
import io.idgraph.rpc.ServiceException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One tenant's committed commands that have yet to run. */
final class JobQueue {
    /** More than any leader has under way when it meets a command that throws. */
    private static final long PARKED_BYTES_MAX = 128 << 20;

    record Job(Command command, long logFreshAt, CompletableFuture<List<Outcomes>> result) {}

    private final WorkScheduler scheduler;
    private final Deque<Job> jobs = new ArrayDeque<>();
    private long bytes;
    private long done;
    private @Nullable ServiceException whyParked;

    JobQueue(WorkScheduler scheduler) {
        this.scheduler = scheduler;
    }

    Job add(Command command, long logFreshAt) {
        var job = new Job(command, logFreshAt, new CompletableFuture<>());
        jobs.add(job);
        bytes += command.byteSize();
        if (whyParked == null) {
            scheduler.changeBacklog(command.byteSize());
        } else if (bytes > PARKED_BYTES_MAX) {
            throw new IllegalStateException(
                    "other replicas have run a command that fails here; a restart tries it again");
        } else {
            job.result().completeExceptionally(whyParked);
        }
        return job;
    }

    /** The next to run, or null if there is none or the queue is parked. */
    @Nullable
    Job next() {
        return whyParked == null ? jobs.peekFirst() : null;
    }

    void removeNext() {
        int size = jobs.removeFirst().command().byteSize();
        done++;
        bytes -= size;
        scheduler.changeBacklog(-size);
    }

    /** Nothing more will run, and everyone who waits is told. The commands stay, for checkpoints. */
    void park(ServiceException why) {
        if (whyParked == null) {
            whyParked = why;
            scheduler.changeBacklog(Math.toIntExact(-bytes));
            List.copyOf(jobs).forEach(job -> job.result().completeExceptionally(why));
        }
    }

    Collection<Job> all() {
        return jobs;
    }

    long done() {
        return done;
    }

    long accepted() {
        return done + jobs.size();
    }
}
