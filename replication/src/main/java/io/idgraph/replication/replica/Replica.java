package io.idgraph.replication.replica;

import io.idgraph.replication.Group;
import io.idgraph.replication.Stall;
import io.idgraph.replication.StateMachine;
import io.idgraph.replication.checkpoint.CheckpointOwner;
import io.idgraph.replication.checkpoint.Checkpoints;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.model.CommitPoint;
import io.idgraph.replication.model.Entry;
import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.model.Membership;
import io.idgraph.replication.model.Message;
import io.idgraph.replication.model.RecoveryMarker;
import io.idgraph.replication.model.Trust;
import io.idgraph.replication.node.NodeContext;
import io.idgraph.replication.raft.RaftCore;
import io.idgraph.replication.raft.RaftOwner;
import io.idgraph.replication.recovery.LogCopy;
import io.idgraph.replication.recovery.Readmission;
import io.idgraph.replication.recovery.RecoveryOwner;
import io.idgraph.replication.recovery.Rescue;
import io.idgraph.replication.recovery.Restarting;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's part in one group, and the wiring between its pieces. {@link Readmission} says when Raft may run, Raft says
 * what is committed, and the {@link Applier} follows at its own pace.
 */
final class Replica implements RaftOwner, CheckpointOwner, RecoveryOwner {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

    private final NodeContext context;
    private final GroupStore store;
    private final Applier applier;
    private final Readmission admission;
    private final Checkpoints checkpoints;
    private final Freshness freshness;
    private final Rescue rescue;
    private final Restarting restarting;
    private final StalledTail tail;
    private final Group group;
    private final boolean ledLast;

    private @Nullable RaftCore raft;
    private @Nullable Leadership leadership;

    /** It answers only once it has applied as much as it held at its start. */
    private long answerFromIndex = Long.MAX_VALUE;

    private boolean leaderIsDraining;

    Replica(NodeContext context, GroupStore store) {
        this.context = context;
        this.store = store;
        this.freshness = new Freshness(context.loop());
        this.applier = new Applier(context, store, this, freshness);
        this.admission = new Readmission(context, store, this);
        this.checkpoints = new Checkpoints(context, store, this);
        this.rescue = new Rescue(context, store, this, admission);
        this.restarting = new Restarting(context, store, this, admission);
        this.tail = new StalledTail(context, store, this);
        this.ledLast = context.self().equals(store.votedFor());
        this.group = new ReplicaGroup(this, store, freshness);
    }

    Group group() {
        return group;
    }

    @Override
    public Applier applied() {
        return applier;
    }

    @Override
    public Checkpoints checkpoints() {
        return checkpoints;
    }

    Rescue rescue() {
        return rescue;
    }

    Restarting restarting() {
        return restarting;
    }

    boolean mayAnswer() {
        return raft != null && applier.appliedIndex() >= Math.max(1, answerFromIndex);
    }

    /** Null whenever it would answer no probe. */
    Message.@Nullable Term term() {
        return raft == null || isReopening() ? null : new Message.Term(store.id(), store.term(), store.commitIndex());
    }

    void found(Membership founders) {
        store.found(founders, context.store().trustInNewGroups());
        start();
    }

    /** For a founder that had begun to fetch a copy before it heard that it is one. */
    void recogniseAsFounder() {
        store.recogniseAsFounder(context.store().trustInNewGroups());
    }

    /** Takes part at once if proven, and otherwise once a new roll call allows it. */
    void start() {
        stopRaft();
        applier.wake();
        admission.start();
    }

    /** The disk turned out to be old. A reopening goes on, since it makes all earlier promises void. */
    void proofLost() {
        if (!isReopening()) {
            start();
        }
    }

    /** Whether the state machine has yet to take in what this disk knows to be committed. */
    boolean isLoading() {
        return !applier.isStranded() && !applier.hasCaughtUpTo(answerFromIndex);
    }

    boolean isLonely() {
        return admission.isLonely();
    }

    boolean hearsLeader() {
        return admission.hearsLeader();
    }

    boolean leadsOrLedLast() {
        return ledLast || isRaftLeader();
    }

    void vouch() {
        if (!isReopening()) {
            admission.vouch();
        }
    }

    @Nullable
    Stall stall() {
        if (restarting.isUnderWay()) {
            return new Stall(store.id(), Stall.Cause.REOPENING, context.self(), List.of(), List.of(), List.of());
        }
        return leadership != null && leadership.cannotOpen()
                ? new Stall(store.id(), Stall.Cause.TERM_NOT_OPEN, context.self(), List.of(), List.of(), List.of())
                : rescue.stall();
    }

    void heartbeat() {
        restarting.heartbeat();
        rescue.heartbeat();
        if (isReopening()) {
            return;
        }
        admission.heartbeat();
        checkpoints.heartbeat(group.isCaughtUp());
        tail.heartbeat();
        applier.wake();
        if (raft != null && raft.isLeader() && isSuperseded()) {
            LOG.warn("Group {} was reopened without this node, which stops leading it", store.id());
            raft.stepDown(store.term());
        } else if (raft != null && raft.isLeader() && applier.isStranded()) {
            raft.stepDown(store.term()); // It won before its checkpoint turned out to be damaged.
        }
        if (leadership != null) {
            leadership.heartbeat();
        }
    }

    void suspect(String node) {
        if (raft != null) {
            raft.suspect(node);
        }
    }

    void receive(String from, Message message) {
        if (restarting.isUnderWay()
                || rescue.intercepts(message)
                || isFromEarlierHistory(message)
                || hasDamagedEntry(from, message)) {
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
                hurryMachine();
            }
            case Message.Call m -> {
                if (leadership != null && m.caller().trust() != Trust.PROVEN) {
                    leadership.recovering(from, m.caller().term());
                }
                admission.called(from, m);
            }
            case Message.Answer m -> admission.answered(from, m);
            case Message.WordRequest m -> send(from, Message.Word.refusing(m));
            case Message.Word _ -> {}
            case Message.Reopening _ -> admission.heardOfReopening(from);
            case Message.PledgeRequest m -> admission.pledge(from, m);
            case Message.Pledge m -> rescue.pledged(from, m);
            // These concern the whole node.
            case Message.Progress _, Message.Recall _, Message.Recalled _, Message.TermsRequest _, Message.Terms _ -> {}
            case Message.Pull m -> LogCopy.serve(context, store, this, from, m);
            case Message.Pulled m -> admission.pulled(from, m);
            case Message.FetchCheckpoint m -> checkpoints.serve(from, m);
            case Message.CheckpointChunk m -> checkpoints.received(from, m);
        }
    }

    @Override
    public void send(String node, Message message) {
        context.send(node, store.id(), message);
    }

    @Override
    public boolean isFitToLead() {
        return isFitToRelay() && applier.hasCaughtUpTo(Math.max(store.settled().index(), answerFromIndex));
    }

    @Override
    public boolean isFitToRelay() {
        return !checkpoints.isFetching()
                && !applier.isStranded()
                && !isSuperseded()
                && !context.availability().isRetiring();
    }

    @Override
    public RecoveryMarker newDoubt() {
        return new RecoveryMarker(
                context.secondsOfLoss(), context.loop().random().nextLong());
    }

    @Override
    public boolean takesProposals() {
        return context.store().canWrite()
                || (leaderIsDraining && context.store().canWriteFromReserve());
    }

    @Override
    public boolean isAnswering(String follower) {
        return leadership != null && leadership.rounds().isAnswering(follower);
    }

    @Override
    public boolean isRetiring(String follower) {
        return leadership != null
                && leadership.rounds().follower(follower).fitness.isRetiring();
    }

    @Override
    public void raftChanged() {
        if (leadership != null && (!isRaftLeader() || leadership.term() != store.term())) {
            endLeadership();
        }
        if (leadership == null && raft != null && raft.isLeader()) {
            leadership = new Leadership(context, store, raft, applier, freshness, checkpoints);
            leadership.rounds().heartbeat();
        }
        if (leadership != null) {
            leadership.wake();
        }
        answerFromIndex = Math.min(answerFromIndex, store.log().lastIndex());
        applier.wake();
    }

    @Override
    public void needsCheckpoint(String leader, long minIndex) {
        checkpoints.fetchFrom(leader, minIndex);
    }

    @Override
    public void readRun(long previous, long last, Consumer<List<Entry>> then) {
        store.log().readRun(previous, last, context.store().io(), then, this::loseEntry);
    }

    void announceCommits() {
        if (raft != null) {
            raft.announceCommits();
        }
    }

    void askToHurry() {
        if (raft != null) {
            raft.askToHurry();
        }
        hurryMachine();
    }

    private void hurryMachine() {
        StateMachine machine = applier.machine();
        if (machine != null && leadership != null) {
            machine.hurry();
        }
    }

    @Override
    public boolean isRaftLeader() {
        return raft != null && raft.isLeader();
    }

    @Override
    public @Nullable String leader() {
        return raft == null ? null : raft.leader();
    }

    /** This term as leader, once it is open for business. */
    @Nullable
    Leadership openLeadership() {
        return leadership != null && leadership.isOpen() ? leadership : null;
    }

    @Override
    public @Nullable StateMachine committedState() {
        return isReopening() ? null : applier.machine();
    }

    @Override
    public CommitPoint appliedPosition() {
        return applier.position();
    }

    @Override
    public void resumeApplying() {
        applier.wake();
    }

    @Override
    public long slowestMatchIndex() {
        return leadership == null ? Long.MAX_VALUE : leadership.slowestMatchIndex();
    }

    @Override
    public void stopRaft() {
        if (raft != null) {
            raft.stop();
            raft = null;
        }
        StateMachine machine = applier.machine();
        if (machine != null) {
            machine.stopAnswering();
        }
        endLeadership();
    }

    @Override
    public void restartRaft() {
        stopRaft();
        if (store.trust() == Trust.PROVEN && store.hasLog()) {
            answerFromIndex = store.log().lastIndex();
            raft = new RaftCore(context.platform(), context.settings(), context.store(), store, this);
            raft.start();
        }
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
        admission.checkpointInstalled();
    }

    void entryApplied(long index, @Nullable Object result) {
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

    private boolean isReopening() {
        return rescue.isReopening() || restarting.isUnderWay();
    }

    private boolean isSuperseded() {
        return context.guide().hintFor(store.id()).supersedes(store.log().last().generation());
    }

    /** An answer would teach it this history's term, with which it could then depose this history's leader. */
    private boolean isFromEarlierHistory(Message message) {
        long index = switch (message) {
            case Message.Append m -> m.commitIndex();
            case Message.Probe m -> m.commitIndex();
            case Message.VoteRequest m -> m.last().index();
            default -> store.commitIndex();
        };
        return EntryId.isFarBehind(index, store.commitIndex());
    }

    /** The sender asks again, as after any lost message. */
    private boolean hasDamagedEntry(String from, Message message) {
        for (Entry entry : message.entries()) {
            if (!entry.isIntact()) {
                LOG.warn("Dropped a damaged entry of group {} from {}. Check that machine's memory", store.id(), from);
                return true;
            }
        }
        return false;
    }

    private void probed(String leader, Message.Probe probe) {
        admission.heardFromLeader(leader);
        if (raft == null) {
            return;
        }
        leaderIsDraining = probe.isDraining();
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
                        applier.isMachineBehind(),
                        context.fitness()));
    }

    void loseEntry(EntryId entry, IOException cause) {
        if (entry.index() <= store.log().baseIndex() || !store.log().holds(entry)) {
            return;
        }
        LOG.warn("Cannot read entry {} of group {}: {}", entry.index(), store.id(), cause.toString());
        if (entry.index() > store.commitIndex()) {
            stopRaft();
            store.lose(entry.index());
            start();
        } else {
            store.lose(entry.index());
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
