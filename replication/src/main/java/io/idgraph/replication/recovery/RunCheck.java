package io.idgraph.replication.recovery;

import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.log.NodeStore;
import io.idgraph.replication.model.Envelope;
import io.idgraph.replication.model.Message.Progress;
import io.idgraph.replication.model.Message.Recall;
import io.idgraph.replication.model.Message.Recalled;
import io.idgraph.replication.model.Run;
import io.idgraph.replication.node.NodeContext;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Catches a disk that went back across a reboot or together with its note. A peer that knew another run, or more
 * progress, takes nothing from the node until that has accounted for it, or has marked its disk as old.
 */
public final class RunCheck {
    private static final Logger LOG = LoggerFactory.getLogger(RunCheck.class);
    private static final long PROGRESS_MILLIS = 5_000;
    private static final long IDLE_MILLIS_MAX = 2_000;

    private final NodeContext context;
    private final NodeStore store;
    private final Runnable onProofLost;

    /** When each peer last showed all the progress that is known of it. */
    private final Map<String, Long> currentAtMillis = new HashMap<>();

    private long committedAtHeartbeat;
    private long unrecordedSteps;
    private long nextProgressMillis;

    public RunCheck(NodeContext context, Runnable onProofLost) {
        this.context = context;
        this.store = context.store();
        this.onProofLost = onProofLost;
    }

    /** Once the disk has been read. */
    public void start() {
        committedAtHeartbeat = committed();
    }

    /** Whether the message should go to its replica. */
    public boolean admits(String from, Envelope envelope) {
        if (envelope.message() instanceof Recall recall) {
            recall(from, recall.run());
            context.send(from, envelope.group(), new Recalled(recall.run()));
            return false;
        }
        Run.Point known = store.runOf(from);
        Run run = envelope.run();
        boolean isAccountedFor = known.equals(Run.Point.UNKNOWN)
                || run.follows(known)
                || (envelope.message() instanceof Recalled recalled
                        && recalled.run().equals(known));
        if (isAccountedFor) {
            currentAtMillis.put(from, context.now());
            if (!known.equals(run.point())) {
                store.recordRunOf(from, run.point());
            }
        } else if (!wasOvertaken(from, run, known)) {
            context.send(from, envelope.group(), new Recall(known));
            return false;
        }
        return !(envelope.message() instanceof Recalled);
    }

    /**
     * Progress counts the heartbeats that saw commits. So a node that has gone back cannot catch up with its lost self
     * while it is alone, not even by recording those that it had seen before.
     */
    public void heartbeat() {
        long committed = committed();
        unrecordedSteps += committed == committedAtHeartbeat ? 0 : 1;
        committedAtHeartbeat = committed;
        if (unrecordedSteps > 0 && context.now() >= nextProgressMillis && store.canWrite()) {
            nextProgressMillis = context.now() + PROGRESS_MILLIS;
            store.recordProgress(unrecordedSteps);
            unrecordedSteps = 0;
            store.log().afterSync(this::tellMates);
        } else if (store.log().idleMillis() >= IDLE_MILLIS_MAX && store.canWrite()) {
            store.recordProgress(0); // Only a write shows that a disk has failed.
        }
    }

    /** Followers have nothing else to say to each other, and one may be all that is left to know the other. */
    private void tellMates() {
        Map<String, Integer> sharedGroups = new TreeMap<>();
        for (GroupStore group : store.groups()) {
            group.members().nodes().forEach(node -> sharedGroups.put(node, group.id()));
        }
        sharedGroups.remove(context.self());
        sharedGroups.forEach((node, group) -> context.send(node, group, new Progress()));
    }

    private long committed() {
        return store.groups().stream().mapToLong(GroupStore::lastKnownCommit).sum();
    }

    /** Probes pass other messages on the way. No machine is restored that quickly. */
    private boolean wasOvertaken(String from, Run run, Run.Point known) {
        Long current = currentAtMillis.get(from);
        return run.number() == known.number() && current != null && context.now() - current < PROGRESS_MILLIS;
    }

    private void recall(String peer, Run.Point run) {
        if (!store.accountsFor(run)) {
            LOG.warn("{} has known this node on a newer disk, so this one is out of date", peer);
            store.wentBackFrom(run.number());
            onProofLost.run();
        }
    }
}
