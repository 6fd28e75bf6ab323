package io.idgraph.replication.model;

import io.idgraph.replication.Hint;
import java.util.List;

/** Everything that nodes say to one another about a group. {@link Envelope} has the encoding. */
public sealed interface Message {
    /** The log entries that it carries, unless it only wraps another message. */
    default List<Entry> entries() {
        return List.of();
    }

    /** The messages that the Raft library handles. */
    sealed interface Raft extends Message {}

    /**
     * Entries to follow {@code previous}.
     *
     * @param flow echoed in the answer; zero if no answer is wanted
     * @param isOldest the leader has nothing before {@code previous}, so a follower without it needs a checkpoint
     */
    record Append(int term, EntryId previous, long commitIndex, long flow, boolean isOldest, List<Entry> entries)
            implements Raft {

        public Append with(List<Entry> others) {
            return new Append(term, previous, commitIndex, flow, isOldest, others);
        }
    }

    /** Asks a follower to fill an empty append from its own log, up to {@code last}, and send it to another. */
    record Forward(String to, EntryId last, Append append) implements Message {}

    record Forwarded(String leader, Append append) implements Message {}

    record Appended(int term, long flow, long lastIndex) implements Raft {}

    /** The follower lacks the entry at {@code previousIndex}, and suggests where to go on from. */
    record Refused(int term, long previousIndex, long retryAfterIndex) implements Raft {}

    /** The vote echoes {@code startId}: a candidate whose disk went back may stand twice in one term. */
    record VoteRequest(int term, Ballot ballot, EntryId last, long startId) implements Raft {}

    record Vote(int term, boolean isPreVote, boolean granted, long startId) implements Raft {}

    /** Tells a follower to stand for election at once. */
    record TakeOver(int term, EntryId last) implements Raft {}

    /** The kinds of election. */
    enum Ballot {
        /** Raft's pre-vote, which changes no term. */
        PRE_VOTE,
        ORDINARY,
        /** The leader asked for it, so voters do not wait for that leader to fall silent. */
        HANDOVER
    }

    /** A moment on the clock of one replica, during one run of its node. */
    record Stamp(long clockId, long millis) {
        public static final Stamp NONE = new Stamp(0, 0);
    }

    /**
     * A leader's heartbeat. It also says that at {@code freshAt} nothing after {@code freshIndex} was committed.
     *
     * @param isDraining too few disks have room, so it starts no new work, and followers finish the old from reserve
     */
    record Probe(int term, long round, long commitIndex, Stamp freshAt, long freshIndex, boolean isDraining)
            implements Message {}

    /**
     * The answer to a probe, sent without waiting for the disk.
     *
     * @param isReady the replica has its state loaded
     */
    record ProbeAck(
            int term,
            long round,
            Stamp now,
            long commitIndex,
            long appliedIndex,
            boolean isReady,
            boolean isBehind,
            Fitness fitness)
            implements Message {}

    /** A reader is waiting at the sender, so its leader should hold back no entries or news of commits. */
    record Hurry() implements Message {}

    /** A roll call. The nonce is drawn anew whenever the caller may have forgotten something. */
    record Call(long nonce, ReplicaState caller) implements Message {}

    /**
     * The answer to a roll call.
     *
     * @param releases the group was reopened here with this roll call's {@link Pledge}, so older promises are void
     * @param hint that of the node which answers
     */
    record Answer(long nonce, ReplicaState state, boolean releases, Hint hint) implements Message {}

    /** The sender is reopening the group. It answers no roll call meanwhile, having no state that would count. */
    record Reopening() implements Message {}

    /**
     * Asks a member to follow no history before the reopening in this term.
     *
     * @param last the end of that member's log, as the sender counted it
     */
    record PledgeRequest(int term, EntryId last) implements Message {}

    /** The answer. Its nonce is that of the roll call which the reopening may release. */
    record Pledge(int term, boolean granted, long nonce) implements Message {}

    /** Release 0.5.1 asks for a parting word as it stops beside a dead voter, and waits two seconds for an answer. */
    record WordRequest(long nonce, List<String> voters) implements Message {}

    /** The answer. A witness of that release also sends it to a roll call, as a proof that no later one accepts. */
    record Word(long nonce, long value) implements Message {
        public static Word refusing(WordRequest request) {
            return new Word(request.nonce(), 0);
        }
    }

    /** Says nothing but the sender's {@link Run}, to a peer that may hear nothing else from it. */
    record Progress() implements Message {}

    /** Asks a node to account for the newest {@link Run} that the sender has known of it. */
    record Recall(Run.Point run) implements Message {}

    /** The sender's disk has seen that run, or it has given up its proof. */
    record Recalled(Run.Point run) implements Message {}

    /** For a {@link io.idgraph.replication.TermSurvey}. It concerns these groups, and not its envelope's. Since level 3. */
    record TermsRequest(long survey, List<Integer> groups) implements Message {}

    /** The answer, sent without waiting for the disk. It leaves out the groups in which the sender runs no Raft. */
    record Terms(long survey, List<Term> terms) implements Message {}

    record Term(int group, int term, long commitIndex) {}

    /** Asks a replica that need not lead for its next entries, if its log reaches the target. */
    record Pull(EntryId target, long afterIndex) implements Message {}

    /**
     * Entries to follow {@code previous}, which is later than was asked for if the log no longer goes back so far.
     *
     * @param lastKnownCommit for a reopening only, since it may be presumed
     */
    record Pulled(Pull pull, EntryId previous, long commitIndex, long lastKnownCommit, List<Entry> entries)
            implements Message {}

    /** Asks for one frame of a checkpoint. Offset zero opens any checkpoint from {@code minIndex} on. */
    record FetchCheckpoint(long minIndex, long fileId, long offset) implements Message {
        public static final FetchCheckpoint END_OF_LEASE = lease(0, 0);

        /** Asks only that the log after the index be kept. It names no file, so earlier releases ignore it. */
        public static FetchCheckpoint lease(long index, long newlyFetchedBytes) {
            return new FetchCheckpoint(index, 0, Math.max(1, newlyFetchedBytes));
        }

        public boolean isLease() {
            return fileId == 0 && offset > 0;
        }
    }

    record CheckpointChunk(long fileId, long offset, long nextOffset, byte[] frame) implements Message {}
}
