package io.idgraph.backup.schedule;

import io.idgraph.cluster.api.JobProgress;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Long work that goes on between a client's calls, which name it by an ID of their own. */
final class Jobs {
    private static final int RUNNING_MAX = 4;
    private static final long WAIT_MILLIS = 1_000;
    private static final long KEPT_MILLIS = 120_000;

    private final Loop loop;
    private final Map<String, Job> byId = new HashMap<>();
    private int running;

    Jobs(Loop loop) {
        this.loop = loop;
    }

    /** What the work throws at once refuses the call. A later failure ends the job. */
    CompletableFuture<JobProgress> follow(String id, Function<Job, CompletableFuture<?>> work) {
        Job known = byId.get(id);
        Job job = known != null ? known : begin(id, work);
        return Waits.until(loop, loop.millis() + WAIT_MILLIS, job.ended).thenApply(_ -> job.progress());
    }

    private Job begin(String id, Function<Job, CompletableFuture<?>> work) {
        if (running >= RUNNING_MAX) {
            throw new ServiceException(Failure.OVERLOADED, RUNNING_MAX + " backup jobs are running already");
        }
        var job = new Job();
        CompletableFuture<?> done = work.apply(job);
        byId.put(id, job);
        running++;
        Futures.whenDone(done, (_, failure) -> {
            running--;
            if (failure != null) {
                job.fail(failure.getMessage());
            }
            job.ended.complete(job);
            loop.schedule(KEPT_MILLIS, () -> byId.remove(id));
        });
        return job;
    }
}
