package io.idgraph.replication.raft;

import io.idgraph.platform.Loop;
import io.idgraph.replication.log.SharedLog;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.impl.task.PreVoteTimeoutTask;
import io.microraft.impl.task.RaftStateSummaryPublishTask;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** Runs MicroRaft on the loop, at once but never inside itself. */
final class LibraryExecutor implements RaftNodeExecutor {
    private final Loop loop;
    private final LibraryClock clock;
    private final SharedLog log;
    private final Runnable afterTasks;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private Loop.Timer preVoteTimeout = () -> {};
    private boolean running;
    private boolean stopped;

    LibraryExecutor(Loop loop, LibraryClock clock, SharedLog log, Runnable afterTasks) {
        this.loop = loop;
        this.clock = clock;
        this.log = log;
        this.afterTasks = afterTasks;
    }

    @Override
    public void execute(Runnable task) {
        if (stopped) {
            return;
        }
        tasks.add(task);
        if (!running) {
            running = true;
            while (!tasks.isEmpty()) {
                tasks.removeFirst().run();
            }
            running = false;
            afterTasks.run();
        }
    }

    /** MicroRaft submits only its flush task, which would count entries as durable before they are. */
    @Override
    public void submit(Runnable task) {}

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        if (task instanceof RaftStateSummaryPublishTask) {
            return; // Nobody reads its reports, and its timer would keep a stopped node in memory.
        }
        long millis = clock.toRealMillis(unit.toMillis(delay));
        if (task instanceof LeaderElectionTimeoutTask) {
            // Voters must sync before they answer, so on slow disks a fixed timeout would end every election early.
            long started = loop.millis();
            log.afterSync(() -> runLater(task, spread(millis + 2 * (loop.millis() - started))));
        } else if (task instanceof PreVoteTimeoutTask) {
            // Each timeout begins another pre-vote, so only the newest pre-vote may have one.
            preVoteTimeout.cancel();
            preVoteTimeout = runLater(task, spread(millis / 2));
        } else {
            runLater(task, millis);
        }
    }

    void stop() {
        stopped = true;
    }

    boolean isStopped() {
        return stopped;
    }

    /** MicroRaft's own jitter is too small to break a tie between two candidates. */
    private long spread(long millis) {
        return millis + loop.random().nextLong(2 * millis + 1);
    }

    private Loop.Timer runLater(Runnable task, long millis) {
        return loop.schedule(millis, () -> {
            var _ = clock.millis(); // Without a leader, MicroRaft's heartbeat does not read it.
            execute(task);
        });
    }
}
