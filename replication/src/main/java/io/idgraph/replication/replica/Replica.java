package io.idgraph.replication.replica;

import io.idgraph.replication.Group;
import io.idgraph.replication.StateMachine;
import io.idgraph.replication.checkpoint.CheckpointFiles;
import io.idgraph.replication.checkpoint.CheckpointOwner;
import io.idgraph.replication.checkpoint.Checkpoints;
import io.idgraph.replication.log.CorruptFileException;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.model.CommitPoint;
import io.idgraph.replication.model.Doubt;
import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.model.Membership;
import io.idgraph.replication.model.Message;
import io.idgraph.replication.model.Presence;
import io.idgraph.replication.node.NodeContext;
import io.idgraph.replication.raft.RaftCore;
import io.idgraph.replication.raft.RaftOwner;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's part in one group, and the wiring between its pieces. {@link Admission} says when Raft may run, Raft says
 * what is committed, and the {@link Applier} follows at its own pace.
 */
public final class Replica implements RaftOwner, CheckpointOwner {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

    private final NodeContext context;
    private final GroupStore store;
    private final Applier applier;
    private final Admission admission;
    private final Checkpoints checkpoints;
    private final Freshness freshness;
    private final LogCopier copier;
    private final Rescue rescue;
    private final Group group;

    private @Nullable RaftCore raft;
    private @Nullable Leadership leadership;

    /** It answers only once it has applied as much as it held at its start, or had to catch up on. */
    private long answerFromIndex;

    public Replica(NodeContext context, GroupStore store) {
        this.context = context;
        this.store = store;
        this.freshness = new Freshness(context.loop());
        this.applier = new Applier(context, store, this);
        this.admission = new Admission(context, store, this);
        this.checkpoints = new Checkpoints(context, store, this);
        this.copier = new LogCopier(context, store, this);
        this.rescue = new Rescue(context, store, this, applier, admission);
        this.group = new ReplicaGroup(this, store, freshness);
    }

    public Group group() {
        return group;
    }

    public Checkpoints checkpoints() {
        return checkpoints;
    }

    public Rescue rescue() {
        return rescue;
    }

    public boolean awaitsAdmission() {
        return store.hasLog() && !admission.isAdmitted();
    }

    public boolean mayAnswer() {
        return raft != null && store.floor() == null && applier.appliedIndex() >= Math.max(1, answerFromIndex);
    }

    public void found(Membership founders) {
        store.found(founders, context.store().history().mayLackGroups() ? Doubt.OLD : Doubt.NONE);
        rejoin();
    }

    /** Stops taking part until a new roll call allows it. */
    public void rejoin() {
        stopRaft();
        admission.reset();
        if (admission.isWanted() && !rescue.isReopening()) {
            applier.wake();
            admission.call();
        }
    }

    public void heartbeat() {
        rescue.heartbeat();
        if (rescue.isReopening()) {
            return;
        }
        admission.heartbeat();
        checkpoints.heartbeat();
        applier.wake();
        fetchIfStranded();
        catchUp();
        if (leadership != null) {
            leadership.heartbeat();
        }
    }

    public void suspect(String node) {
        if (raft != null) {
            raft.suspect(node);
        }
    }

    public void receive(String from, Message message) {
        if (rescue.isReopening()) {
            return;
        }
        switch (message) {
            case Message.Raft m -> {
                if (raft != null) {
                    raft.receive(from, m);
                }
            }
            case Message.Forward m -> {
                if (raft != null) {
                    raft.forward(from, m);
                }
            }
            case Message.Forwarded m -> receive(m.leader(), m.append());
            case Message.Probe m -> probed(from, m);
            case Message.ProbeAck m -> {
                if (leadership != null) {
                    leadership.acknowledged(from, m);
                }
            }
            case Message.Hurry _ -> {
                if (raft != null) {
                    raft.hurry(from);
                }
            }
            case Message.Call m -> {
                if (leadership != null && m.caller().doubt() != Doubt.NONE) {
                    leadership.rounds().follower(from).isRecovering = true;
                }
                admission.called(from, m);
            }
            case Message.Answer m -> admission.answered(from, m);
            case Message.Pull m -> copier.serve(from, m);
            case Message.Pulled m -> {
                if (admission.isAdmitted() && !admission.hearsLeader() && copier.wants(from, m)) {
                    stopRaft();
                    copier.take(m);
                    restartRaft();
                }
            }
            case Message.FetchCheckpoint m -> checkpoints.serve(from, m);
            case Message.CheckpointChunk m -> checkpoints.received(from, m);
            case Message.Marks _ -> throw new IllegalArgumentException("marks belong to no group");
        }
    }

    @Override
    public void send(String node, Message message) {
        context.send(node, store.id(), message);
    }

    @Override
    public boolean isFitToLead() {
        return !checkpoints.isFetching()
                && applier.appliedIndex() >= store.settled().index();
    }

    @Override
    public boolean isAnswering(String follower) {
        return leadership != null && leadership.rounds().isAnswering(follower);
    }

    @Override
    public void raftChanged() {
        if (leadership != null && (!isRaftLeader() || leadership.term() != store.term())) {
            endLeadership();
        }
        if (leadership == null && raft != null && raft.isLeader()) {
            leadership = new Leadership(context, store, raft, new ProbeRounds(context, store, applier, freshness));
            leadership.rounds().heartbeat();
        }
        if (leadership != null) {
            leadership.wake();
        }
        boolean isBehind = store.floor() != null || answerFromIndex == Long.MAX_VALUE;
        long held = store.floor() != null ? Long.MAX_VALUE : store.log().lastIndex();
        answerFromIndex = isBehind ? held : Math.min(answerFromIndex, held);
        applier.wake();
    }

    @Override
    public void needsCheckpoint(String leader, long minIndex) {
        checkpoints.fetchFrom(leader, minIndex);
    }

    @Override
    public void entryUnreadable(long index, IOException cause) {
        LOG.warn("Cannot read entry {} of group {}: {}", index, store.id(), cause.toString());
        if (cause instanceof CorruptFileException) {
            context.loop().execute(() -> loseEntry(index));
        }
    }

    int id() {
        return store.id();
    }

    void askToHurry() {
        if (raft != null) {
            raft.askToHurry();
        }
    }

    Presence presence() {
        return new Presence(
                store.standing(),
                applier.isStranded() ? EntryId.NONE : store.log().last(),
                admission.isAdmitted());
    }

    boolean isRaftLeader() {
        return raft != null && raft.isLeader();
    }

    @Nullable
    String leader() {
        return raft == null ? null : raft.leader();
    }

    /** This term as leader, once it is open for business. */
    @Nullable
    Leadership openLeadership() {
        return leadership != null && leadership.isOpen() ? leadership : null;
    }

    @Override
    public @Nullable StateMachine committedState() {
        return rescue.isReopening() ? null : applier.machine();
    }

    @Override
    public CommitPoint appliedPosition() {
        return applier.position();
    }

    @Override
    public long slowestMatchIndex() {
        return leadership == null ? Long.MAX_VALUE : leadership.slowestMatchIndex();
    }

    void stopRaft() {
        if (raft != null) {
            raft.stop();
            raft = null;
        }
        endLeadership();
    }

    void restartRaft() {
        stopRaft();
        if (admission.isAdmitted() && store.hasLog()) {
            answerFromIndex = Long.MAX_VALUE;
            raft = new RaftCore(context.platform(), context.settings(), context.store(), store, this);
            raft.start();
        }
        fetchIfStranded();
    }

    @Override
    public void install(CommitPoint position, long bytes) {
        LOG.info("Fetched a checkpoint of group {} at index {}", store.id(), position.index());
        stopRaft();
        store.checkpointed(position, bytes);
        if (applier.appliedIndex() < position.index()) {
            applier.discard();
        }
        applier.wake();
        restartRaft();
    }

    void dismiss(CommitPoint removal) {
        LOG.info("Group {} has left this node", store.id());
        stopRaft();
        applier.discard();
        store.dismiss(removal);
        dropCheckpoint();
        admission.reset();
    }

    void dropCheckpoint() {
        checkpoints.cancelFetching();
        context.store().discard(CheckpointFiles.name(store.id()));
    }

    void applied(long index, @Nullable Object result) {
        if (leadership != null) {
            leadership.applied(index, result);
        }
    }

    void afterApplying() {
        freshness.applied(applier.appliedIndex());
        long sentIndex = Math.min(slowestMatchIndex(), raft == null ? Long.MAX_VALUE : raft.forwardedIndex());
        store.evictThrough(Math.min(Math.min(applier.appliedIndex(), store.commitIndex()), sentIndex));
        StateMachine machine = applier.machine();
        if (leadership == null || machine == null) {
            return;
        }
        if (!leadership.isOpen() && applier.appliedTerm() == leadership.term()) {
            leadership.open();
            machine.leadershipChanged(true);
        }
        leadership.rounds().releaseReaders();
        leadership.wake();
    }

    void machineClosing() {
        checkpoints.cancelWriting();
        freshness.forget();
        if (raft != null && raft.isLeader()) {
            raft.stepDown(store.term());
        }
    }

    private void probed(String leader, Message.Probe probe) {
        admission.heardFromLeader(leader);
        if (raft == null) {
            return;
        }
        raft.heardFromLeader(leader, probe.term());
        freshness.learn(probe.freshAt(), probe.freshIndex(), applier.appliedIndex());
        send(
                leader,
                new Message.ProbeAck(
                        store.term(),
                        probe.term() == store.term() ? probe.round() : 0,
                        freshness.stamp(),
                        store.commitIndex(),
                        applier.appliedIndex(),
                        mayAnswer(),
                        context.store().canWrite()));
    }

    private void fetchIfStranded() {
        if (admission.isAdmitted() && admission.isWanted() && applier.isStranded() && !checkpoints.isFetching()) {
            String source = admission.likelySource();
            if (source != null) {
                checkpoints.fetchFrom(source, 0);
            }
        }
    }

    private void catchUp() {
        if (raft != null && store.floor() != null && !checkpoints.isFetching()) {
            copier.heartbeat(admission.hearsLeader() ? null : admission.holderOfBestLog());
        }
    }

    private void loseEntry(long index) {
        if (index > store.log().baseIndex() && index <= store.log().lastIndex()) {
            if (index > store.commitIndex()) {
                stopRaft();
                store.lose(index);
                rejoin();
            } else {
                store.lose(index);
            }
            applier.wake();
        }
    }

    private void endLeadership() {
        Leadership ended = leadership;
        leadership = null;
        if (ended != null) {
            StateMachine machine = applier.machine();
            if (ended.isOpen() && machine != null) {
                machine.leadershipChanged(false);
            }
            ended.close();
        }
    }
}
