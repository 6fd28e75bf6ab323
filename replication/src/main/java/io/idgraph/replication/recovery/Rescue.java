package io.idgraph.replication.recovery;

import io.idgraph.replication.Stall;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.model.Trust;
import io.idgraph.replication.node.NodeContext;
import java.util.Collection;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says why a group has stalled, and {@linkplain Reopening reopens} it from this replica if it has lost too much: on an
 * operator's word, or when every disk is a copy. The replica speaks to nobody meanwhile.
 */
public final class Rescue {
    private static final Logger LOG = LoggerFactory.getLogger(Rescue.class);
    private static final int PRESENT_SILENCES = 2;

    private final NodeContext context;
    private final GroupStore store;
    private final RecoveryOwner owner;
    private final Admission admission;

    private @Nullable Reopening reopening;
    private @Nullable Stall accepted;

    public Rescue(NodeContext context, GroupStore store, RecoveryOwner owner, Admission admission) {
        this.context = context;
        this.store = store;
        this.owner = owner;
        this.admission = admission;
    }

    /** Null unless the group is stalled and its best log is here, so that it is reported once. A restore is no stall. */
    public @Nullable Stall stall() {
        return reopening != null || !admission.isLonely() || isRestored() ? accepted : stallOf(survivors());
    }

    public void acceptLoss(Collection<String> gone) {
        if (reopening == null && stall() != null && survivors().canReopenWithout(gone)) {
            reopen(survivors());
        }
    }

    public boolean isReopening() {
        return reopening != null;
    }

    public void heartbeat() {
        if (reopening == null) {
            if (isRestored() && stallOf(survivors()) != null && context.guide().mayReopen(store.id())) {
                reopen(survivors());
            }
        } else if (reopening.isDone()) {
            end();
            admission.reopened();
        } else if (owner.applied().isStranded()) {
            LOG.warn("Group {} cannot be reopened from this node, whose copy is damaged", store.id());
            end();
            admission.start();
        } else {
            owner.applied().wake();
            reopening.carryOn();
        }
    }

    private boolean isRestored() {
        return (store.trust() == Trust.OLD && survivors().areAllCopies())
                || (store.log().last().isReopening()
                        && admission.isStuck()
                        && survivors().areHalfRestored());
    }

    private Survivors survivors() {
        return new Survivors(admission.presentSince(
                context.now() - PRESENT_SILENCES * context.settings().silenceMillis()));
    }

    private @Nullable Stall stallOf(Survivors survivors) {
        boolean isHeir = !owner.applied().isStranded() && context.self().equals(survivors.heir());
        boolean hasHeardAll = context.guide().hasAskedAround()
                && survivors.present().absent().stream().allMatch(admission::hasHadTimeToAnswer);
        Stall.Cause cause = isHeir && hasHeardAll ? survivors.stallCause() : null;
        return cause == null ? null : survivors.stall(store.id(), context.self(), cause);
    }

    private void reopen(Survivors survivors) {
        accepted = survivors.stall(store.id(), context.self(), Stall.Cause.REOPENING);
        LOG.warn(
                "Group {} reopens from this node's log, which ends at index {}. Any later writes are lost",
                store.id(),
                store.log().lastIndex());
        owner.stopRaft();
        admission.reset();
        reopening = new Reopening(context, store, owner.applied(), owner.checkpoints(), survivors);
        reopening.carryOn();
    }

    private void end() {
        reopening = null;
        accepted = null;
        owner.applied().startOver();
    }
}
