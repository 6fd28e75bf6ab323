package io.idgraph.cluster.shard;

import io.idgraph.platform.Loop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Shares the node's time between tenants that have committed commands to run. Each gets a short turn, and the loop
 * serves the network between turns, so one tenant's long work delays neither heartbeats nor its neighbours.
 *
 * <p>Moving half of a very large profile takes many turns' worth in one. A tenant that keeps doing so rests after each,
 * for as long again. Otherwise every message of a neighbour's write would wait behind another such move.
 */
public final class WorkScheduler {
    private static final long BACKLOG_BYTES_MAX = 48 << 20;

    private static final int TURNS_IN_AN_OVERRUN = 8;
    private static final long OVERRUN_TURNS_PER_MILLI = 4;
    private static final long MILLIS_OWED_MAX = 100;

    private final Loop loop;
    private final long workPerTurn;
    private final SequencedSet<Worker> waiting = new LinkedHashSet<>();
    private final SequencedSet<Worker> resting = new LinkedHashSet<>();
    /** When each tenant will have made up for its overruns. */
    private final Map<Worker, Long> paidUpAt = new HashMap<>();

    private long backlogBytes;
    private boolean scheduled;

    public WorkScheduler(Loop loop, long workPerTurn) {
        this.loop = loop;
        this.workPerTurn = workPerTurn;
    }

    void wake(Worker worker) {
        if (!resting.contains(worker)) {
            waiting.add(worker);
        }
        // A replica that falls this far behind must slow its Raft groups down, or it would run out of memory.
        while (backlogBytes > BACKLOG_BYTES_MAX && !(waiting.isEmpty() && resting.isEmpty())) {
            waiting.addAll(resting);
            resting.clear();
            runNext(workPerTurn);
        }
        schedule();
    }

    void changeBacklog(int bytes) {
        backlogBytes += bytes;
    }

    void forget(Worker worker) {
        waiting.remove(worker);
        resting.remove(worker);
        paidUpAt.remove(worker);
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
        long restMillis = work / workPerTurn >= TURNS_IN_AN_OVERRUN ? chargeOverrun(worker, work) : 0;
        if (restMillis > 0) {
            rest(worker, restMillis);
        } else if (worker.hasWork()) {
            waiting.add(worker);
        }
        return work;
    }

    private long chargeOverrun(Worker worker, long work) {
        long millis = work / workPerTurn / OVERRUN_TURNS_PER_MILLI;
        long now = loop.millis();
        long owed = Math.max(0, paidUpAt.getOrDefault(worker, now) - now) + 2 * millis;
        paidUpAt.put(worker, now + Math.min(owed, MILLIS_OWED_MAX + 2 * millis));
        return owed > MILLIS_OWED_MAX ? Math.min(millis, owed - MILLIS_OWED_MAX) : 0;
    }

    private void rest(Worker worker, long millis) {
        waiting.remove(worker);
        resting.add(worker);
        loop.schedule(millis, () -> {
            if (resting.remove(worker) && worker.hasWork()) {
                wake(worker);
            }
        });
    }

    /** Work is counted in the rules' units, not in time, so a simulation repeats exactly. */
    interface Worker {
        /** Returns the work done, which is at least 1. */
        long work(long budget);

        boolean hasWork();
    }
}
