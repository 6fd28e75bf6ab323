package io.idgraph.replication.recovery;

import io.idgraph.replication.Hint;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.model.CommitPoint;
import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.model.Message.Answer;
import io.idgraph.replication.model.Message.Call;
import io.idgraph.replication.model.Message.Pledge;
import io.idgraph.replication.model.Message.PledgeRequest;
import io.idgraph.replication.model.Message.Pulled;
import io.idgraph.replication.model.RecoveryMarker;
import io.idgraph.replication.model.ReplicaState;
import io.idgraph.replication.model.Trust;
import io.idgraph.replication.node.NodeContext;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rule for disks that may have gone back. A replica that is not {@linkplain Trust#PROVEN proven} runs no Raft, so
 * it counts for no vote, commit or leadership check and serves no read, until its roll call is complete, it has taken
 * the highest term, and it has synced the best log. No timeout ends that, and only an operator spares it. Meanwhile it answers
 * roll calls and serves copies, so replicas that all rebooted reopen together.
 *
 * <p>A proven replica calls the roll only when no leader speaks to it, to learn whether it was removed. Any roll call
 * also goes to where the nodes' {@linkplain Hint hints} have the group, since its old members may all be gone.
 */
public final class Readmission {
    private static final Logger LOG = LoggerFactory.getLogger(Readmission.class);
    private static final int FIRST_COMPLAINT_HEARTBEATS = 20;
    private static final int COMPLAINT_HEARTBEATS = 120;
    private static final int DOUBT_SILENCES_MAX = 10;

    private final NodeContext context;
    private final GroupStore store;
    private final RecoveryOwner owner;
    private final LeaderContact contact = new LeaderContact();

    /** Those of the last reopening that was finished here. */
    private @Nullable Pledges pledges;

    private RollCall rollCall;
    private @Nullable LogCopy copy;
    private long inDoubtSinceMillis = Long.MAX_VALUE;
    private boolean isSparedOutsiders;
    private int termAfterCopy;
    private int waitedHeartbeats;

    public Readmission(NodeContext context, GroupStore store, RecoveryOwner owner) {
        this.context = context;
        this.store = store;
        this.owner = owner;
        this.rollCall = new RollCall(context, store.id());
    }

    /** Called at a start, and whenever the replica has lost something. Answers to earlier calls no longer count. */
    public void start() {
        reset();
        if (isProven()) {
            owner.restartRaft();
        } else if (context.settings().trustsDisk() && takesOperatorsWord()) {
            admit();
        } else if (isWanted()) {
            call();
        }
    }

    /** Takes an operator's word that the disk has not gone back, if that is all that it waits for. */
    public void vouch() {
        long lately = context.now() - context.settings().silenceMillis();
        if (!awaitedInDoubt().isEmpty() && presentSince(lately).isWhole()) {
            isSparedOutsiders = true; // The doubt stays, so that a false word repeats no ID.
        } else if (takesOperatorsWord() && rollCall.roster(state()).members().contains(context.self())) {
            LOG.warn("Group {} takes this node in on an operator's word", store.id());
            admit();
        }
    }

    /** Whether no leader has spoken for about two seconds. */
    public boolean isLonely() {
        return contact.isLonely();
    }

    public boolean hearsLeader() {
        return contact.recentLeader() != null;
    }

    public void heardFromLeader(String leader) {
        contact.heardFrom(leader);
        invitedBy(leader);
    }

    /** A leader is on its way, so the group is not stalled, and nobody else may reopen it. */
    public void heardOfReopening(String heir) {
        contact.expectLeader();
        invitedBy(heir);
    }

    public void heartbeat() {
        if (isWanted() && context.guide().hasGivenUp(store.id())) {
            LOG.info("Group {} never opened, and has been given up", store.id());
            giveUpLog();
        }
        boolean wasWanted = isWanted();
        contact.heartbeat(owner.isRaftLeader());
        if (!isWanted()) {
            if (wasWanted) {
                // It has promised nothing since its call began, so a reopening that heard the call still releases it.
                leave(rollCall.withoutAnswers());
            }
            return;
        }
        if (copy != null && !copy.heartbeat()) {
            copy = null; // The roll is called all the while, so the next target comes from fresh answers.
        }
        if (!isProven()) {
            complainIfLate();
        }
        if (!isProven() || (contact.recentLeader() == null && !owner.isRaftLeader())) {
            call();
        }
        fetchIfStranded();
    }

    public void called(String node, Call call) {
        if (context.store().log().isFailing()) {
            return;
        }
        ReplicaState own = state();
        ReplicaState caller = call.caller();
        boolean releases = pledges != null && pledges.includes(node, call.nonce());
        if (releases && caller.trust() != Trust.PROVEN && contact.recentLeader() == null) {
            contact.expectLeader();
        }
        Answer answer = new Answer(call.nonce(), own, releases, context.guide().hintFor(store.id()));
        context.store().log().afterSync(() -> context.send(node, store.id(), answer));
        if (caller.members().contains(context.self())
                && !caller.last().isBefore(own.committed().entry())) {
            invitedBy(node);
        }
    }

    /** Starts a roll call that only this heir can release. Anybody else's reopening then needs a later term. */
    public void pledge(String heir, PledgeRequest request) {
        if (context.store().log().isFailing()) {
            return;
        }
        if (request.term() > store.term() && request.last().equals(state().last())) {
            owner.stopRaft();
            owner.checkpoints().cancelFetching();
            store.pledge(request.term(), heir);
            start();
        }
        boolean isGranted = request.term() == store.term() && heir.equals(store.votedFor());
        Pledge pledge = new Pledge(request.term(), isGranted, rollCall.nonce());
        context.store().log().afterSync(() -> context.send(heir, store.id(), pledge));
    }

    public void answered(String node, Answer answer) {
        if (!rollCall.record(node, answer)) {
            return;
        }
        ReplicaState other = answer.state();
        boolean isFromWitness = node.equals(store.awaitedWitness());
        if (isFromWitness) {
            store.witnessAnswered();
        }
        if (store.hasLog() && isLonely() && showsRemoval(other)) {
            dismiss(other.committed());
        } else if (isFromWitness && (isProven() || context.settings().trustsDisk())) {
            admit();
        } else if (!isProven()) {
            store.learnTerm(other.term());
            advance();
        }
    }

    public void pulled(String node, Pulled answer) {
        if (copy != null) {
            copy.take(node, answer);
            advance();
        }
    }

    /** Goes on from a checkpoint that was fetched just now. */
    public void checkpointInstalled() {
        if (copy != null) {
            copy.pull();
            advance();
        }
    }

    /** The replicas that have answered lately, and this one. */
    Roster presentSince(long millis) {
        return rollCall.rosterSince(millis, state());
    }

    /** The nodes outside the group that this replica waits for, now that its roll call is complete. */
    List<String> awaitedInDoubt() {
        return inDoubtSinceMillis == Long.MAX_VALUE || isSparedOutsiders || isProven() || copy != null
                ? List.of()
                : context.guide().awaitedInDoubt();
    }

    boolean hasHadTimeToAnswer(String node) {
        return rollCall.hasHadTimeToAnswer(node);
    }

    void reset() {
        reset(new RollCall(context, store.id()));
    }

    private void reset(RollCall next) {
        rollCall = next;
        copy = null;
        inDoubtSinceMillis = Long.MAX_VALUE;
        isSparedOutsiders = false;
        waitedHeartbeats = 0;
    }

    /** Drops the log, as of a replica that has left. */
    void giveUpLog() {
        drop(null);
    }

    /** The group's history now starts here, so those who pledged to it have nothing left to learn. */
    void reopened(Pledges given) {
        pledges = given;
        store.vote(store.log().last().term(), context.self());
        admit();
    }

    private boolean isProven() {
        return store.trust() == Trust.PROVEN;
    }

    /** It overrides no evidence that the disk went back, and cannot make an absent witness forget a parting word. */
    private boolean takesOperatorsWord() {
        return store.trust() == Trust.UNPROVEN && store.awaitedWitness() == null;
    }

    /** A replica without a log lies dormant unless its group is asking for it. */
    private boolean isWanted() {
        return store.hasLog() || contact.isInvited();
    }

    private ReplicaState state() {
        return store.state(!owner.applied().isStranded(), owner.isRaftLeader());
    }

    private void call() {
        rollCall.call(state());
        advance();
    }

    private void invitedBy(String node) {
        contact.invited();
        if (rollCall.addContact(node) && !isProven()) {
            call();
        }
    }

    private void advance() {
        EntryId target = copy == null && !isProven() && isWanted() ? rollCall.target(state()) : null;
        boolean isInDoubt = target != null
                && !rollCall.isReleased()
                && rollCall.roster(state()).isInDoubt();
        if (target != null && (!isInDoubt || hasWaitedForNewerNodes())) {
            termAfterCopy = isInDoubt ? target.term() + RecoveryMarker.SKIPPED_TERMS : 0;
            copy = new LogCopy(context, store, owner, target, () -> sourceOf(target));
            copy.pull();
            fetchIfStranded();
        }
        LogCopy current = copy;
        if (current != null && current.isDone()) {
            context.store().log().afterSync(() -> {
                if (current.equals(copy)) {
                    store.learnTerm(termAfterCopy);
                    admit();
                }
            });
        }
    }

    /**
     * The disks may be snapshots of a group that has since moved, so they wait for word of that. Not for long if the
     * other nodes answer, as the control group may be down.
     */
    private boolean hasWaitedForNewerNodes() {
        inDoubtSinceMillis = Math.min(inDoubtSinceMillis, context.now());
        long silence = context.settings().silenceMillis();
        boolean mayGoOn = context.guide().mayGoOnInDoubt(store.id())
                || context.now() - inDoubtSinceMillis >= DOUBT_SILENCES_MAX * silence;
        // The doubt may rest on what a new group's founders said a moment before they were admitted.
        Set<String> askedAgain =
                presentSince(inDoubtSinceMillis + silence / 2).states().keySet();
        return awaitedInDoubt().isEmpty()
                && mayGoOn
                && askedAgain.containsAll(rollCall.roster(state()).members());
    }

    private void admit() {
        LOG.info(
                "Group {} takes this node in at index {}",
                store.id(),
                store.log().lastIndex());
        copy = null;
        if (contact.recentLeader() == null) {
            contact.expectLeader();
        }
        store.learnTerm(store.log().last().term());
        store.prove(context.self());
        owner.restartRaft();
    }

    private @Nullable String sourceOf(EntryId target) {
        return leaderOrAnyOf(rollCall.holdersOf(target));
    }

    private void fetchIfStranded() {
        if ((isProven() || copy != null) && owner.applied().isStranded()) {
            String source = leaderOrAnyOf(
                    rollCall.sourcesSince(context.now() - context.settings().silenceMillis()));
            if (source != null) {
                owner.checkpoints().fetchFrom(source, 0);
            }
        }
    }

    private @Nullable String leaderOrAnyOf(List<String> nodes) {
        String leader = contact.recentLeader();
        return leader != null || nodes.isEmpty()
                ? leader
                : nodes.get(context.loop().random().nextInt(nodes.size()));
    }

    /** A replica that was added again later, and has acknowledged anything since, has a log beyond the removal. */
    private boolean showsRemoval(ReplicaState other) {
        CommitPoint committed = other.committed();
        return committed.index() > 0
                && !committed.members().contains(context.self())
                && !other.members().contains(context.self())
                && !committed.entry().isBefore(state().last());
    }

    private void dismiss(CommitPoint removal) {
        LOG.info("Group {} has left this node", store.id());
        drop(removal);
    }

    private void drop(@Nullable CommitPoint removal) {
        contact.dismissed();
        owner.stopRaft();
        owner.applied().discard();
        store.dismiss(removal);
        leave(new RollCall(context, store.id()));
    }

    private void leave(RollCall next) {
        owner.checkpoints().drop();
        reset(next);
    }

    private void complainIfLate() {
        if (++waitedHeartbeats % COMPLAINT_HEARTBEATS != FIRST_COMPLAINT_HEARTBEATS || copy != null) {
            return;
        }
        List<String> absent = rollCall.roster(state()).absent();
        if (!absent.isEmpty()) {
            LOG.warn(
                    "This node's replica of group {} is {}, and does not count until {} can say what it may have"
                            + " forgotten. See idgraph status",
                    store.id(),
                    store.trust().name().toLowerCase(Locale.ROOT),
                    absent);
        }
    }
}
