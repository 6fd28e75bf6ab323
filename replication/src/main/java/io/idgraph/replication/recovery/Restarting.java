package io.idgraph.replication.recovery;

import io.idgraph.replication.Holding;
import io.idgraph.replication.Restart;
import io.idgraph.replication.StateMachine;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.model.CommitPoint;
import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.model.Membership;
import io.idgraph.replication.model.Message;
import io.idgraph.replication.model.Trust;
import io.idgraph.replication.node.NodeContext;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's part in a {@link Restart}. The heir applies its whole log, and checkpoints the result at the new generation.
 * The ordinary roll call then admits every member, but never to a log below that base. It needs no pledges, since no
 * node of the earlier history is in this cluster.
 */
public final class Restarting {
    private static final Logger LOG = LoggerFactory.getLogger(Restarting.class);

    private final NodeContext context;
    private final GroupStore store;
    private final RecoveryOwner owner;
    private final Readmission admission;
    private @Nullable CommitPoint base;
    private int seconds;

    public Restarting(NodeContext context, GroupStore store, RecoveryOwner owner, Readmission admission) {
        this.context = context;
        this.store = store;
        this.owner = owner;
        this.admission = admission;
    }

    public Holding holding() {
        EntryId held = owner.applied().isStranded() ? EntryId.NONE : store.log().last();
        long generation = store.state(false, false).last().generation();
        // One generation is left out, so that the old history is far behind wherever in its own it ends.
        return new Holding(
                store.id(), held.term(), held.index(), store.members().nodes(), Math.max(store.term(), generation + 1));
    }

    /** It has promised nothing to the new cluster, however old or empty its disk is. */
    public void prepare(Restart restart) {
        owner.stopRaft();
        if (restart.heir().equals(context.self()) && owner.applied().isStranded()) {
            LOG.warn("No whole copy of group {} is left, so it starts empty", store.id());
            admission.giveUpLog();
            store.found(new Membership(restart.members(), List.of()), Trust.UNPROVEN);
        }
        store.voidPromises();
    }

    /** While it writes the base, the replica takes no message. */
    public boolean isUnderWay() {
        return base != null;
    }

    public void heartbeat() {
        if (base == null) {
            beginIfDue();
        } else if (store.settled().equals(base) || owner.applied().isStranded()) {
            base = null;
            owner.applied().startOver();
            admission.start();
        } else {
            carryOn(base);
        }
    }

    private void beginIfDue() {
        Restart restart = context.guide().restartOf(store.id());
        if (restart == null
                || !restart.heir().equals(context.self())
                || store.log().last().generation() >= restart.generation()
                || store.trust().isForgetful()
                || owner.applied().isStranded()) {
            return;
        }
        Roster present =
                admission.presentSince(context.now() - context.settings().silenceMillis());
        // This disk may be a snapshot from before it wrote the base, and a second one would differ.
        if (present.states().keySet().containsAll(restart.members())
                && present.bestLog().generation() < restart.generation()) {
            LOG.info(
                    "Group {} restarts from this node's log, which ends at index {}",
                    store.id(),
                    store.log().lastIndex());
            seconds = restart.seconds();
            owner.stopRaft();
            admission.reset();
            owner.checkpoints().cancelWriting();
            owner.checkpoints().cancelFetching();
            owner.applied().applyUncommitted(new Survivors(present).certainIndex(store), seconds);
            base = new CommitPoint(
                    EntryId.ofReopening(restart.generation()), new Membership(restart.members(), List.of()));
        }
    }

    private void carryOn(CommitPoint position) {
        owner.applied().wake();
        position.members()
                .without(context.self())
                .voters()
                .forEach(node -> context.send(node, store.id(), new Message.Reopening()));
        StateMachine machine = owner.applied().machineAtEndOfLog();
        if (machine != null && !owner.checkpoints().isWriting()) {
            machine.resumeAfterLoss(seconds);
            owner.checkpoints().writeAs(machine, position);
        }
    }
}
