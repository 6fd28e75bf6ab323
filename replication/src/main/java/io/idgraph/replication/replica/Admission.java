package io.idgraph.replication.replica;

import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.model.CommitPoint;
import io.idgraph.replication.model.Doubt;
import io.idgraph.replication.model.Message.Answer;
import io.idgraph.replication.model.Message.Call;
import io.idgraph.replication.model.Presence;
import io.idgraph.replication.model.ReplicaState;
import io.idgraph.replication.node.NodeContext;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a replica's roll calls: to be let into its group after a start or a doubt, and, when no leader speaks to it, to
 * learn whether it was removed.
 */
final class Admission {
    private static final Logger LOG = LoggerFactory.getLogger(Admission.class);
    private static final int PATIENCE_HEARTBEATS = 2;
    private static final int LONELY_HEARTBEATS = 8;
    private static final int COMPLAINT_HEARTBEATS = 120;

    private final NodeContext context;
    private final GroupStore store;
    private final Replica replica;

    /** The nonce of each node's newest roll call, and of those that a reopening here has ended. */
    private final Map<String, Long> callers = new TreeMap<>();

    private Map<String, Long> released = Map.of();

    private RollCall rollCall;
    private @Nullable String lastLeader;
    private boolean admitted;
    private int waitedHeartbeats;
    private int vouchedHeartbeats;
    private int heartbeatsSinceLeader;
    private int heartbeatsSinceInvited = LONELY_HEARTBEATS;

    Admission(NodeContext context, GroupStore store, Replica replica) {
        this.context = context;
        this.store = store;
        this.replica = replica;
        this.rollCall = new RollCall(context.self(), context.loop().random().nextLong());
    }

    boolean isAdmitted() {
        return admitted;
    }

    /** A replica without a log lies dormant unless its group is asking for it. */
    boolean isWanted() {
        return store.hasLog() || heartbeatsSinceInvited < LONELY_HEARTBEATS;
    }

    /** Starts again. Answers to earlier calls no longer count. */
    void reset() {
        rollCall = new RollCall(context.self(), context.loop().random().nextLong());
        admitted = false;
        waitedHeartbeats = 0;
        vouchedHeartbeats = 0;
    }

    void heardFromLeader(String leader) {
        heartbeatsSinceLeader = 0;
        lastLeader = leader;
        invitedBy(leader);
    }

    void heartbeat() {
        boolean wasWanted = isWanted();
        heartbeatsSinceInvited = Math.min(heartbeatsSinceInvited + 1, LONELY_HEARTBEATS);
        heartbeatsSinceLeader = replica.isRaftLeader() ? 0 : heartbeatsSinceLeader + 1;
        if (!isWanted()) {
            if (wasWanted) {
                replica.dropCheckpoint();
            }
            return;
        }
        if (!admitted && !context.store().history().witnesses().awaited()) {
            vouchedHeartbeats++;
        }
        if (!admitted && ++waitedHeartbeats % COMPLAINT_HEARTBEATS == 0) {
            LOG.warn(
                    "Group {} (doubt: {}) waits for sound answers from {}. If they are lost, see idgraph accept-loss",
                    store.id(),
                    store.doubt(),
                    rollCall.nodesToAsk(store.standing()));
        }
        if (!admitted || (isLonely() && heartbeatsSinceLeader % PATIENCE_HEARTBEATS == 0)) {
            call();
        }
    }

    void call() {
        ReplicaState own = store.standing();
        rollCall.nodesToAsk(own).forEach(node -> replica.send(node, new Call(rollCall.nonce(), own)));
        decide();
    }

    void called(String node, Call call) {
        if (context.store().log().isFailing()) {
            return;
        }
        callers.put(node, call.nonce());
        Presence presence = replica.presence();
        boolean releases = Long.valueOf(call.nonce()).equals(released.get(node));
        if (releases && call.caller().doubt() != Doubt.NONE) {
            heartbeatsSinceLeader = 0; // An election is near, so the group must not be taken for stalled again.
        }
        Answer answer =
                new Answer(call.nonce(), presence, context.store().history().markOf(node), releases);
        context.store().log().afterSync(() -> replica.send(node, answer));
        ReplicaState caller = call.caller();
        if (caller.members().contains(context.self())
                && !caller.last().isBefore(presence.standing().committed().entry())) {
            invitedBy(node);
        }
    }

    void answered(String node, Answer answer) {
        if (answer.nonce() != rollCall.nonce()) {
            return;
        }
        ReplicaState standing = answer.presence().standing();
        rollCall.answered(node, standing);
        replica.rescue().heard(node, answer.presence());
        if (store.hasLog() && isLonely() && showsRemoval(standing)) {
            heartbeatsSinceInvited = LONELY_HEARTBEATS;
            replica.dismiss(standing.committed());
        } else if (answer.releases() && !admitted) {
            admit(rollCall.highestTerm(store.standing()), standing);
        } else {
            decide();
        }
    }

    /** The group's history now starts here, so no roll call under way has anything left to learn. */
    void reopened() {
        released = new TreeMap<>(callers);
        heartbeatsSinceLeader = 0;
        admit(store.log().last().term(), store.logStanding());
    }

    boolean hearsLeader() {
        return lastLeader != null && heartbeatsSinceLeader < PATIENCE_HEARTBEATS;
    }

    /** Mostly the node that gave the best answer, but it may have gone since. */
    @Nullable
    String holderOfBestLog() {
        return heartbeatsSinceLeader % 2 == 0 ? rollCall.bestOther() : likelySource();
    }

    /** A node to fetch a checkpoint from: the leader if one is speaking, and otherwise any member. */
    @Nullable
    String likelySource() {
        if (hearsLeader()) {
            return lastLeader;
        }
        List<String> nodes = List.copyOf(rollCall.nodesToAsk(store.standing()));
        return nodes.isEmpty() ? null : nodes.get(context.loop().random().nextInt(nodes.size()));
    }

    boolean isLonely() {
        return heartbeatsSinceLeader >= LONELY_HEARTBEATS;
    }

    /** A replica that was added again later, and has acknowledged anything since, has a log beyond the removal. */
    private boolean showsRemoval(ReplicaState other) {
        CommitPoint committed = other.committed();
        return committed.index() > 0
                && !committed.members().contains(context.self())
                && !other.members().contains(context.self())
                && !committed.entry().isBefore(store.standing().last());
    }

    private void invitedBy(String node) {
        heartbeatsSinceInvited = 0;
        if (rollCall.addContact(node) && !admitted) {
            call();
        }
    }

    private void decide() {
        ReplicaState own = store.standing();
        if (admitted || !isWanted() || !rollCall.isComplete(own, vouchedHeartbeats >= PATIENCE_HEARTBEATS)) {
            return;
        }
        if (own.doubt() == Doubt.NONE) {
            admitted = true;
            // A disk's last half second is beyond any witness, so even a sound one catches up first if it can.
            store.setProvisionalFloor(rollCall.bestOfVoters(own));
            replica.restartRaft();
        } else {
            admit(rollCall.highestTerm(own), rollCall.bestOfVoters(own));
        }
    }

    private void admit(int term, ReplicaState floor) {
        LOG.info(
                "Group {} takes this node in; it must catch up to index {}",
                store.id(),
                floor.last().index());
        admitted = true;
        store.resolveDoubt(term, context.self(), floor);
        replica.restartRaft();
    }
}
