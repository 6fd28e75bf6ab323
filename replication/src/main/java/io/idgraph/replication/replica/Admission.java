package io.idgraph.replication.replica;

import io.idgraph.replication.model.CommitPoint;
import io.idgraph.replication.model.Doubt;
import io.idgraph.replication.model.Message.Answer;
import io.idgraph.replication.model.Message.Call;
import io.idgraph.replication.model.Standing;
import io.idgraph.replication.storage.GroupStore;
import java.util.List;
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

    private RollCall rollCall;
    private @Nullable String lastLeader;
    private boolean admitted;
    private int waitedHeartbeats;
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
        if (!admitted && ++waitedHeartbeats % COMPLAINT_HEARTBEATS == 0) {
            LOG.warn(
                    "Group {} (doubt: {}) waits for sound answers from {}",
                    store.id(),
                    store.doubt(),
                    rollCall.nodesToAsk(store.standing()));
        }
        if (!admitted || (isLonely() && heartbeatsSinceLeader % PATIENCE_HEARTBEATS == 0)) {
            call();
        }
    }

    void call() {
        Standing own = store.standing();
        rollCall.nodesToAsk(own).forEach(node -> replica.send(node, new Call(rollCall.nonce(), own)));
        decide();
    }

    void called(String node, Call call) {
        if (context.store().log().isFailing()) {
            return;
        }
        Answer answer = new Answer(
                call.nonce(), store.standing(), context.store().history().markOf(node));
        context.store().log().afterSync(() -> replica.send(node, answer));
        Standing caller = call.caller();
        if (caller.members().contains(context.self())
                && !caller.last().isBefore(answer.standing().committed().entry())) {
            invitedBy(node);
        }
    }

    void answered(String node, Answer answer) {
        if (answer.nonce() != rollCall.nonce()) {
            return;
        }
        rollCall.answered(node, answer.standing());
        if (store.hasLog() && isLonely() && showsRemoval(answer.standing())) {
            heartbeatsSinceInvited = LONELY_HEARTBEATS;
            replica.dismiss(answer.standing().committed());
        } else {
            decide();
        }
    }

    /** A node to fetch a checkpoint from: the leader if one is speaking, and otherwise any member. */
    @Nullable
    String likelySource() {
        if (lastLeader != null && heartbeatsSinceLeader < PATIENCE_HEARTBEATS) {
            return lastLeader;
        }
        List<String> nodes = List.copyOf(rollCall.nodesToAsk(store.standing()));
        return nodes.isEmpty() ? null : nodes.get(context.loop().random().nextInt(nodes.size()));
    }

    private boolean isLonely() {
        return heartbeatsSinceLeader >= LONELY_HEARTBEATS;
    }

    /** A replica that was added again later, and has acknowledged anything since, has a log beyond the removal. */
    private boolean showsRemoval(Standing other) {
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
        Standing own = store.standing();
        if (admitted || !isWanted() || !rollCall.isComplete(own, waitedHeartbeats >= PATIENCE_HEARTBEATS)) {
            return;
        }
        admitted = true;
        if (own.doubt() != Doubt.NONE) {
            Standing best = rollCall.bestOfVoters(own);
            LOG.info(
                    "Group {} takes this node in; it must catch up to index {}",
                    store.id(),
                    best.last().index());
            store.resolveDoubt(rollCall.highestTerm(own), context.self(), best);
        }
        replica.restartRaft();
    }
}
