package io.idgraph.cluster.shard;

import io.idgraph.platform.Loop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Shares the node's time between tenants that have committed commands to run. Each gets a short turn, and the loop
 * serves the network between turns, so one tenant's long work delays neither heartbeats nor its neighbours.
 */
public final class WorkScheduler {
    private static final long BACKLOG_BYTES_MAX = 48 << 20;

    private final Loop loop;
    private final long workPerTurn;
    private final SequencedSet<Worker> waiting = new LinkedHashSet<>();
    private long backlogBytes;
    private boolean scheduled;

    public WorkScheduler(Loop loop, long workPerTurn) {
        this.loop = loop;
        this.workPerTurn = workPerTurn;
    }

    void wake(Worker worker) {
        waiting.add(worker);
        // A replica that falls this far behind must slow its Raft groups down, or it would run out of memory.
        while (backlogBytes > BACKLOG_BYTES_MAX && !waiting.isEmpty()) {
            runNext(workPerTurn);
        }
        schedule();
    }

    void changeBacklog(int bytes) {
        backlogBytes += bytes;
    }

    void forget(Worker worker) {
        waiting.remove(worker);
    }

    private void schedule() {
        if (!scheduled && !waiting.isEmpty()) {
            scheduled = true;
            loop.execute(this::turn);
        }
    }

    private void turn() {
        long workLeft = workPerTurn;
        while (workLeft > 0 && !waiting.isEmpty()) {
            workLeft -= runNext(workPerTurn);
        }
        scheduled = false;
        schedule();
    }

    private long runNext(long budget) {
        Worker worker = waiting.removeFirst();
        long work = worker.work(budget);
        if (worker.hasWork()) {
            waiting.add(worker);
        }
        return work;
    }

    /** Work is counted in the rules' units, not in time, so a simulation repeats exactly. */
    interface Worker {
        /** Returns the work done, which is at least 1. */
        long work(long budget);

        boolean hasWork();
    }
}
