package io.idgraph.replication.replica;

import io.idgraph.replication.Stall;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.model.Presence;
import io.idgraph.replication.node.NodeContext;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a group that has lost too much is {@linkplain Reopening reopened} from this replica: on an operator's
 * word, or when every disk is a copy. The replica speaks to nobody meanwhile.
 */
public final class Rescue {
    private static final Logger LOG = LoggerFactory.getLogger(Rescue.class);
    private static final int PRESENT_SILENCES = 2;

    private record Heard(Presence presence, long atMillis) {}

    private final NodeContext context;
    private final GroupStore store;
    private final Replica replica;
    private final Applier applier;
    private final Admission admission;
    private final Map<String, Heard> heard = new TreeMap<>();

    private @Nullable Reopening reopening;
    private @Nullable Stall accepted;

    Rescue(NodeContext context, GroupStore store, Replica replica, Applier applier, Admission admission) {
        this.context = context;
        this.store = store;
        this.replica = replica;
        this.applier = applier;
        this.admission = admission;
    }

    public @Nullable Stall stall() {
        Survivors survivors = awaitingOperator();
        return survivors == null ? accepted : stallOf(survivors, false);
    }

    public void acceptLoss(Collection<String> gone) {
        Survivors survivors = awaitingOperator();
        if (survivors != null && survivors.canReopenWithout(gone)) {
            reopen(survivors);
        }
    }

    boolean isReopening() {
        return reopening != null;
    }

    void heard(String node, Presence presence) {
        heard.put(node, new Heard(presence, context.now()));
    }

    void heartbeat() {
        if (reopening == null) {
            Survivors survivors = admission.isAdmitted() ? null : stalledWithBestLogHere();
            if (survivors != null && survivors.areAllCopies()) {
                reopen(survivors);
            }
        } else if (reopening.isDone()) {
            end();
            admission.reopened();
        } else if (applier.isStranded()) {
            LOG.warn("Group {} cannot be reopened from this node, whose copy is damaged", store.id());
            end();
        } else {
            applier.wake();
            reopening.carryOn();
        }
    }

    private @Nullable Survivors awaitingOperator() {
        return admission.isLonely() ? stalledWithBestLogHere() : null;
    }

    private @Nullable Survivors stalledWithBestLogHere() {
        long oldest = context.now() - PRESENT_SILENCES * context.settings().silenceMillis();
        heard.values().removeIf(answer -> answer.atMillis() < oldest);
        if (reopening != null || applier.isStranded()) {
            return null;
        }
        NavigableMap<String, Presence> present = new TreeMap<>();
        heard.forEach((node, answer) -> present.put(node, answer.presence()));
        present.put(context.self(), replica.presence());
        Survivors survivors = new Survivors(present);
        return context.self().equals(survivors.heir()) && survivors.isStalled() ? survivors : null;
    }

    private void reopen(Survivors survivors) {
        accepted = stallOf(survivors, true);
        LOG.warn(
                "Group {} reopens from this node's log, which ends at index {}. Any later writes are lost",
                store.id(),
                store.log().lastIndex());
        replica.stopRaft();
        admission.reset();
        reopening = new Reopening(context, store, applier, replica.checkpoints(), survivors);
        reopening.carryOn();
    }

    private void end() {
        reopening = null;
        accepted = null;
        heard.clear();
        applier.startOver();
    }

    private Stall stallOf(Survivors survivors, boolean isReopening) {
        return new Stall(store.id(), context.self(), survivors.absent(), survivors.forgetful(), isReopening);
    }
}
