package io.idgraph.cluster.shard;

import io.idgraph.graph.table.Prefetch;
import io.idgraph.rpc.ServiceException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One tenant's committed commands that have yet to run. */
final class JobQueue {
    /** More than any leader has under way when it meets a command that throws. */
    private static final long PARKED_BYTES_MAX = 128 << 20;

    private final WorkScheduler scheduler;
    private final TenantTally tally;

    // Linked through the jobs, since a collection would cost each idle tenant two more cache misses.
    private @Nullable Job first;
    private @Nullable Job last;

    private long bytes;
    private long accepted;
    private long done;
    private @Nullable ServiceException whyParked;

    JobQueue(WorkScheduler scheduler, TenantTally tally) {
        this.tally = tally;
        this.scheduler = scheduler;
    }

    void add(Job job) {
        if (last == null) {
            first = job;
        } else {
            last.next = job;
        }
        last = job;
        accepted++;
        int size = job.command.byteSize();
        bytes += size;
        if (whyParked == null) {
            changeBacklog(size);
        } else if (bytes > PARKED_BYTES_MAX) {
            throw new IllegalStateException(
                    "other replicas have run a command that fails here; a restart tries it again");
        } else {
            job.fail(whyParked);
        }
    }

    /** The next to run, or null if there is none or the queue is parked. */
    @Nullable
    Job next() {
        return whyParked == null ? first : null;
    }

    void removeNext() {
        Job removed = Objects.requireNonNull(first);
        first = removed.next;
        last = first == null ? null : last;
        removed.next = null; // An old job would else keep all later ones from the young collector.
        int size = removed.command.byteSize();
        done++;
        bytes -= size;
        changeBacklog(-size);
    }

    /** Nothing more will run, and everyone who waits is told. The commands stay, for checkpoints. */
    void park(ServiceException why) {
        if (whyParked == null) {
            whyParked = why;
            changeBacklog(Math.toIntExact(-bytes));
            all().forEach(job -> job.fail(why));
        }
    }

    private void changeBacklog(int change) {
        scheduler.changeBacklog(change);
        tally.backlogBytes += change;
    }

    List<Job> all() {
        List<Job> all = new ArrayList<>();
        for (Job job = first; job != null; job = job.next) {
            all.add(job);
        }
        return all;
    }

    /** See {@link Prefetch}. */
    long prefetch() {
        return bytes + Prefetch.of(scheduler) + Prefetch.of(whyParked);
    }

    long done() {
        return done;
    }

    long accepted() {
        return accepted;
    }
}
