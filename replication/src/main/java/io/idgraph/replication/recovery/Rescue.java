package io.idgraph.replication.recovery;

import io.idgraph.replication.Stall;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.model.Message;
import io.idgraph.replication.model.Trust;
import io.idgraph.replication.node.NodeContext;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says why a group has stalled, and {@linkplain Reopening reopens} it from this replica if it has lost too much, on an
 * operator's word. Meanwhile the replica says only that it is reopening.
 */
public final class Rescue {
    private static final Logger LOG = LoggerFactory.getLogger(Rescue.class);
    private static final int PRESENT_SILENCES = 2;
    private static final int ORDER_SILENCES = 10;

    private final NodeContext context;
    private final GroupStore store;
    private final RecoveryOwner owner;
    private final Readmission admission;

    private @Nullable Reopening reopening;
    private @Nullable Stall accepted;
    private List<String> members = List.of();
    private @Nullable Order waitingOrder;

    private record Order(List<String> gone, long untilMillis) {}

    public Rescue(NodeContext context, GroupStore store, RecoveryOwner owner, Readmission admission) {
        this.context = context;
        this.store = store;
        this.owner = owner;
        this.admission = admission;
    }

    /** Null unless the group is stalled and its best log is here, so that it is reported once. */
    public @Nullable Stall stall() {
        if (waitingOrder != null) {
            return new Stall(
                    store.id(), Stall.Cause.REOPENING, context.self(), waitingOrder.gone(), List.of(), List.of());
        }
        if (reopening != null || !admission.isLonely()) {
            return accepted;
        }
        Survivors survivors = survivors();
        return survivors.stallCause() == null ? stallInDoubt(survivors.present()) : stallOf(survivors);
    }

    public void acceptLoss(Collection<String> gone) {
        if (reopening == null && admission.isLonely() && context.guide().mayAcceptLossOf(store.id())) {
            Survivors survivors = survivors();
            Stall stall = stallOf(survivors);
            if (stall != null && gone.containsAll(stall.absent()) && survivors.canReopenWithout(gone)) {
                reopen(survivors);
            }
        }
    }

    /** For a replica that was made for this just now, and has yet to hear the others. */
    public void acceptLossOnceStalled(Collection<String> gone) {
        waitingOrder = new Order(
                List.copyOf(gone),
                context.now() + ORDER_SILENCES * context.settings().silenceMillis());
    }

    /** Whether the message is for no other part of the replica. */
    public boolean intercepts(Message message) {

        return reopening != null && !(message instanceof Message.Pledge);
    }

    public void pledged(String node, Message.Pledge pledge) {
        if (reopening != null) {
            reopening.pledges().take(node, pledge);
            reopening.carryOn();
        }
    }

    public boolean isReopening() {
        return reopening != null;
    }

    public void heartbeat() {
        Order order = waitingOrder;
        if (order != null) {
            acceptLoss(order.gone());
            waitingOrder = reopening == null && context.now() < order.untilMillis() ? order : null;
        }
        if (reopening == null) {
            return;
        }
        if (reopening.isDone()) {
            Pledges pledges = reopening.pledges();
            end();
            admission.reopened(pledges);
        } else if (owner.applied().isStranded()) {
            abandon("its copy is damaged");
        } else if (reopening.pledges().haveFailed()) {
            abandon("the other survivors have gone on without it, or no longer answer");
        } else if (reopening.isRefused()) {
            abandon("the control group does not answer, or has decided otherwise");
        } else {
            owner.applied().wake();
            announce();
            reopening.heartbeat();
        }
    }

    private void abandon(String reason) {
        LOG.warn("Group {} cannot be reopened from this node: {}", store.id(), reason);
        end();

        admission.start();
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

    /** The first of those that wait reports it, since the best log may be that of one which does not. */
    private @Nullable Stall stallInDoubt(Roster present) {
        List<String> unproven = present.membersThatAre(state -> state.trust() == Trust.UNPROVEN);
        boolean reports =
                present.isInDoubt() && context.guide().hasAskedAround() && unproven.indexOf(context.self()) == 0;
        List<String> awaited = reports ? admission.awaitedInDoubt() : List.of();
        return awaited.isEmpty()
                ? null
                : new Stall(store.id(), Stall.Cause.UNPROVEN_DISKS, context.self(), awaited, List.of(), unproven);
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
        members = survivors.present().members();
        announce();
        reopening.heartbeat();
    }

    private void announce() {
        members.stream()
                .filter(node -> !node.equals(context.self()))
                .forEach(node -> context.send(node, store.id(), new Message.Reopening()));
    }

    private void end() {
        reopening = null;
        accepted = null;
        owner.applied().startOver();
    }
}
