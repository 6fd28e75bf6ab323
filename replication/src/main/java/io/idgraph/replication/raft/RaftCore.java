package io.idgraph.replication.raft;

import io.idgraph.platform.GroupCommit;
import io.idgraph.platform.Loop;
import io.idgraph.platform.Platform;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.log.NodeStore;
import io.idgraph.replication.log.StoredEntry;
import io.idgraph.replication.model.Entry;
import io.idgraph.replication.model.Message;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.transport.Transport;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * One run of MicroRaft for one replica: elections, log matching, the commit rule and changes of members. It is cheap to
 * stop and to build again from the {@link GroupStore}, which is how a fetched checkpoint is installed.
 *
 * <p>Votes and acknowledgments leave only once the log is synced. A leader's appends leave at once, and the leader
 * counts itself towards a majority only for what it has synced.
 */
public final class RaftCore {
    private final Loop loop;
    private final GroupCommit beat;
    private final String self;
    private final NodeStore disk;
    private final GroupStore store;
    private final RaftOwner owner;
    private final int window;
    private final long heartbeatMillis;
    private final long silenceMillis;
    private final long forwardBytes;
    private final LibraryClock clock;
    private final LibraryExecutor executor;
    private final ElectionTimer electionTimer;
    private final RaftNodeImpl node;
    private final RaftState state;
    private final RaftOrder order;
    private final long startId;

    private @Nullable AppendSender sender;
    private Message.@Nullable Raft handling;
    private long forwardedIndex;
    private long forwardingUntilMillis = Long.MIN_VALUE;
    private long syncRequestedIndex;
    private int syncedTerm;
    private int unsentBallots;
    private long standFromMillis;
    private long preVoteCrossesUntilMillis = Long.MIN_VALUE;
    private long blocksRivalUntilMillis = Long.MIN_VALUE;
    private long nextHurryMillis = Long.MIN_VALUE;

    public RaftCore(
            Platform platform, ReplicationSettings settings, NodeStore disk, GroupStore store, RaftOwner owner) {
        this.loop = platform.loop();
        this.beat = platform.beat();
        this.self = platform.network().localNode();
        this.disk = disk;
        this.store = store;
        this.owner = owner;
        this.order = new RaftOrder(store.id());
        this.startId = loop.random().nextLong();
        this.window = settings.windowEntries();
        this.heartbeatMillis = settings.heartbeatMillis();
        this.silenceMillis = settings.silenceMillis();
        this.forwardBytes = settings.forwardBytes();
        // The first voter has a head start, which spares a new group a split vote.
        this.standFromMillis =
                loop.millis() + (store.members().voters().getFirst().equals(self) ? 0 : heartbeatMillis);
        this.clock = new LibraryClock(loop, settings.heartbeatMillis());
        this.executor = new LibraryExecutor(loop, clock, disk.log(), this::afterTasks);
        this.electionTimer = new ElectionTimer(loop, heartbeatMillis, () -> executor.execute(this::giveUpLeader));
        store.settle();
        if (store.term() < store.log().last().term()) {
            store.vote(store.log().last().term(), self); // A fetched checkpoint can be from a term not seen here.
        }
        RaftNode.RaftNodeBuilder builder = RaftNode.newBuilder()
                .setExecutor(executor)
                .setClock(clock)
                .setRandom(new Random(loop.random().nextLong()))
                .setTransport(new Outbound());
        this.node = LibraryNodes.restore(builder, store, owner, self, window);
        this.state = node.state();
    }

    public void start() {
        node.start();
    }

    public void stop() {
        executor.stop();
        electionTimer.stop();
        if (sender != null) {
            sender.stop();
        }
    }

    public boolean isLeader() {
        return state.leaderState() != null;
    }

    public @Nullable String leader() {
        RaftEndpoint leader = state.leader();
        return leader == null ? null : Endpoint.nodeOf(leader);
    }

    public void receive(String from, Message.Raft message) {
        if (!disk.log().isFailing()) {
            executor.execute(() -> handle(from, message));
        }
    }

    /** Logs that share an entry share all before it, so these are the leader's entries whatever has happened since. */
    public void forward(String leader, Message.Forward request) {
        Message.Append append = request.append();
        if (store.log().holds(append.previous()) && store.log().holds(request.last())) {
            forwardedIndex = request.last().index();
            forwardingUntilMillis = loop.millis() + AppendSender.FORWARD_TIMEOUT_MILLIS;
            owner.readRun(
                    append.previous().index(),
                    Math.max(append.previous().index(), request.last().index()),
                    entries -> owner.send(request.to(), new Message.Forwarded(leader, append.with(entries))));
        }
    }

    /** The entries after this may soon have to be forwarded. */
    public long forwardedIndex() {
        return loop.millis() < forwardingUntilMillis ? forwardedIndex : Long.MAX_VALUE;
    }

    /** Takes a probe as a heartbeat. Unlike an append it is never held up by a disk. */
    public void heardFromLeader(String leader, int term) {
        if (term < state.term() || (term > state.term() && disk.log().isFailing())) {
            return;
        }
        executor.execute(() -> {
            if (term > state.term() || state.role() == RaftRole.CANDIDATE) {
                node.toFollower(term);
            }
            if (state.leader() == null) {
                node.leader(new Endpoint(leader));
            }
            node.leaderHeartbeatReceived();
            electionTimer.heardFromLeader();
        });
    }

    public void heardFromFollower(String follower, long commitIndex) {
        FollowerState progress = sender == null ? null : sender.progress(follower);
        if (sender != null && progress != null) {
            progress.responseReceived(-1, clock.millis());
            sender.commitReported(follower, commitIndex);
        }
    }

    /** On a leader: sends this follower what was being held back for the beat, and holds nothing back for a while. */
    public void hurry(String follower) {
        if (sender != null) {
            sender.hurry(follower);
        }
    }

    public void announceCommits() {
        if (sender != null && sender.isCurrent()) {
            sender.announceCommits();
        }
    }

    /** On a follower: asks the leader for {@link #hurry}. If that is lost, the next beat comes soon enough. */
    public void askToHurry() {
        String leader = leader();
        if (leader != null && !isLeader() && loop.millis() >= nextHurryMillis) {
            nextHurryMillis = loop.millis() + AppendSender.HURRY_MILLIS;
            owner.send(leader, new Message.Hurry());
        }
    }

    /** A hint only: the pre-vote fails while the others still hear the leader. */
    public void suspect(String unreachable) {
        if (!isLeader() && unreachable.equals(leader())) {
            electionTimer.suspect();
        }
    }

    /** Gives up leading, and moves on to this term if it is later. */
    public void stepDown(int term) {
        executor.execute(() -> node.toFollower(Math.max(term, state.term())));
    }

    /** How much of this leader's log the follower is known to have. */
    public long matchIndex(String follower) {
        FollowerState progress = sender == null ? null : sender.progress(follower);
        return progress == null ? 0 : progress.matchIndex();
    }

    /** Appends to a leader's log. The caller keeps uncommitted entries few. */
    public void append(List<Entry> entries) {
        executor.execute(() -> {
            long index = store.log().lastIndex();
            for (Entry entry : entries) {
                node.replicate(MemberChange.operationOf(new StoredEntry(++index, entry)));
            }
            long expected = index;
            executor.execute(() -> check(store.log().lastIndex() == expected, "MicroRaft refused an entry"));
        });
    }

    private void giveUpLeader() {
        if (state.role() == RaftRole.FOLLOWER) {
            clock.skipSilence();
            beginPreVote();
        }
    }

    private void beginPreVote() {
        if (state.role() == RaftRole.FOLLOWER && node.isLeaderHeartbeatTimeoutElapsed() && mayStand()) {
            node.leader(null);
            node.runPreVote();
        }
    }

    private void handle(String from, Message.Raft message) {
        if (message instanceof Message.Append append && append.term() >= state.term()) {
            electionTimer.heardFromLeader();
        }
        // The rival may have refused this replica's pre-vote a moment ago, before it gave the leader up.
        if (message instanceof Message.VoteRequest request
                && request.ballot() == Message.Ballot.PRE_VOTE
                && (request.last().isBefore(store.log().last()) || losesTie(from, request))) {
            executor.execute(this::beginPreVote);
        }
        if (message instanceof Message.VoteRequest request
                && request.last().isBefore(store.log().last())) {
            blocksRivalUntilMillis = loop.millis() + 2 * silenceMillis;
        }
        switch (message) {
            case Message.Refused m when m.term() > state.term() -> node.toFollower(m.term());
            case Message.Refused m -> {
                if (sender != null && m.term() == state.term()) {
                    sender.refused(from, m);
                }
            }
            // MicroRaft never learns a term from a refused pre-vote, so two voters could stay leaderless for ever.
            case Message.Vote m when m.isPreVote() && m.term() > state.term() + 1 -> node.toFollower(m.term());
            default -> {
                if (admits(message) && !losesTie(from, message)) {
                    handling = message;
                    node.handle(LibraryMessages.toLibrary(store.id(), new Endpoint(from), message));
                    executor.execute(() -> afterHandling(from, message));
                }
            }
        }
    }

    private void afterHandling(String from, Message.Raft message) {
        handling = null;
        if (message instanceof Message.Appended && sender != null) {
            sender.acknowledged(from);
        }
    }

    private boolean admits(Message.Raft message) {
        return switch (message) {
            // Its own request is still waiting for the disk. Encouraging a rival now would split the vote.
            case Message.VoteRequest m when m.ballot() == Message.Ballot.PRE_VOTE && unsentBallots > 0 -> false;
            // MicroRaft repeats a vote without looking at the log, which may have gone back since.
            case Message.VoteRequest m
            when m.ballot() != Message.Ballot.PRE_VOTE && m.term() == state.term() ->
                !m.last().isBefore(store.log().last());
            case Message.VoteRequest _ -> true;
            case Message.Vote m -> m.startId() == startId && (!m.isPreVote() || mayStand());
            case Message.TakeOver _ -> mayStand();
            case Message.Append m ->
                owner.takesProposals() || m.entries().stream().noneMatch(Entry::isProposal);
            case Message.Appended m -> m.lastIndex() <= store.log().lastIndex();
            case Message.Refused _ -> true;
        };
    }

    /** Two equal voters whose pre-votes cross would both stand, and split the vote. The first by name goes on alone. */
    private boolean losesTie(String rival, Message.Raft message) {
        return message instanceof Message.VoteRequest request
                && request.ballot() == Message.Ballot.PRE_VOTE
                && loop.millis() < preVoteCrossesUntilMillis
                && request.last().equals(store.log().last())
                && self.compareTo(rival) < 0;
    }

    /** MicroRaft counts a candidate's own vote even if it is no voter, which can elect two leaders in a term. */
    private boolean mayStand() {
        return state.isVotingMember(state.localEndpoint())
                && loop.millis() >= standFromMillis
                && !disk.log().isFailing()
                && (owner.isFitToLead() || mustRelay());
    }

    /** A rival that could serve cannot win without this log, so this replica leads just to pass that on. */
    private boolean mustRelay() {
        return loop.millis() < blocksRivalUntilMillis && owner.isFitToRelay();
    }

    private void afterTasks() {
        // MicroRaft logs what its tasks throw and carries on, so look for the damage that would leave.
        check(node.getStatus() != RaftNodeStatus.TERMINATED, "MicroRaft stopped");
        check(state.log().lastLogOrSnapshotIndex() == store.log().lastIndex(), "MicroRaft's log differs from ours");
        order.check(store.log(), state.term(), state.commitIndex(), isLeader());
        store.commit(state.commitIndex(), window);
        owner.raftChanged();
        LeaderState leader = state.leaderState();
        if (leader == null || executor.isStopped()) {
            return;
        }
        // A lone voter wins without asking anyone, so its term may not be durable yet.
        if (state.votingMemberCount() > 1 || syncedTerm == state.term()) {
            currentSender().sendDue();
        }
        long lastIndex = store.log().lastIndex();
        if (lastIndex > syncRequestedIndex) {
            syncRequestedIndex = lastIndex;
            disk.log().afterSync(() -> executor.execute(() -> synced(leader, lastIndex)));
        }
    }

    private void synced(LeaderState leader, long index) {
        if (leader.equals(state.leaderState())) {
            syncedTerm = state.term();
            leader.flushedLogIndex(Math.max(index, leader.flushedLogIndex()));
            node.tryAdvanceCommitIndex();
        }
    }

    private AppendSender currentSender() {
        if (sender == null || !sender.isCurrent()) {
            sender = new AppendSender(loop, beat, node, store, owner, forwardBytes);
            syncRequestedIndex = 0;
        }
        return sender;
    }

    private void refuse(String leader, AppendEntriesFailureResponse refusal) {
        long previous = refusal.getExpectedNextIndex() - 1;
        if (handling instanceof Message.Append append && append.isOldest() && append.term() == state.term()) {
            owner.needsCheckpoint(leader, previous);
        } else {
            long last = store.log().lastIndex();
            long retryAfter = previous > last ? last : state.commitIndex();
            sendWhenSynced(leader, new Message.Refused(refusal.getTerm(), previous, retryAfter));
        }
    }

    private void requestVote(String voter, Message request) {
        unsentBallots++;
        disk.log().afterSync(() -> unsentBallots--);
        sendWhenSynced(voter, request);
    }

    /** MicroRaft would stand against the candidate at its next heartbeat, even before the vote has left. */
    private void grantVote(String candidate, Message vote) {
        standFromMillis = Long.MAX_VALUE;
        disk.log().afterSync(() -> standFromMillis = loop.millis() + heartbeatMillis);
        sendWhenSynced(candidate, vote);
    }

    private void sendWhenSynced(String to, Message message) {
        disk.log().afterSync(() -> {
            if (!executor.isStopped()) {
                owner.send(to, message);
            }
        });
    }

    private void check(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalStateException(otherwise + " in group " + store.id());
        }
    }

    private final class Outbound implements Transport {
        @Override
        public void send(RaftEndpoint target, RaftMessage message) {
            if (target.equals(Endpoint.PHANTOM)) {
                return;
            }
            String to = Endpoint.nodeOf(target);
            switch (message) {
                case AppendEntriesRequest m -> currentSender().markDue(to, m.getFlowControlSequenceNumber());
                case InstallSnapshotRequest m -> currentSender().markDue(to, m.getFlowControlSequenceNumber());
                case AppendEntriesFailureResponse m -> refuse(to, m);
                case AppendEntriesSuccessResponse m when m.getFlowControlSequenceNumber() == 0 -> {}
                case PreVoteRequest _ when !mayStand() -> {}
                case PreVoteRequest _ -> {
                    preVoteCrossesUntilMillis = loop.millis() + heartbeatMillis / 8;
                    owner.send(to, translate(message));
                }
                case PreVoteResponse _ -> owner.send(to, translate(message));
                case VoteRequest m -> requestVote(to, translate(m));
                case VoteResponse m when m.isGranted() -> grantVote(to, translate(m));
                default -> sendWhenSynced(to, translate(message));
            }
        }

        private Message translate(RaftMessage message) {
            boolean isVote = message instanceof VoteResponse || message instanceof PreVoteResponse;
            return LibraryMessages.fromLibrary(
                    message, isVote && handling instanceof Message.VoteRequest request ? request.startId() : startId);
        }

        @Override
        public boolean isReachable(RaftEndpoint endpoint) {
            return true;
        }
    }
}
