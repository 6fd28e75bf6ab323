package io.idgraph.replication;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** This node's replica of one Raft group. Futures always complete, and fail only with {@link NotLeaderException}. */
public interface Group {
    int ENTRY_BYTES_MAX = 32 << 20;

    int id();

    /** Only a belief: a cut-off leader holds it for a while. {@link #readBarrier} gives proof. */
    boolean isLeader();

    /** The node believed to lead. */
    @Nullable
    String leader();

    /**
     * Orders two histories of one group: the one that was reopened later has the higher number. It never falls from one
     * leader to the next, and also rises by one with every 16 million entries.
     */
    long generation();

    /** The nodes of the voting members. */
    List<String> voters();

    /** The same, without a change that is not committed, and so may yet be undone. */
    List<String> committedVoters();

    /** The nodes of all members, learners too, before and after such a change. */
    List<String> members();

    /**
     * Completes with the state machine's result once the entry is durable on a majority and applied here. Entries
     * proposed in one term commit in the order proposed. It fails at once, even on a leader, while its own disk is full or
     * 256 MiB of proposals are waiting.
     */
    CompletableFuture<@Nullable Object> propose(byte[] entry);

    /** Completes once this leader has applied every entry committed before the call. Waiting calls share a round. */
    CompletableFuture<Void> readBarrier();

    /** The same without the round, and so without proof. A {@link TermSurvey} makes up for that. */
    CompletableFuture<LeaderClaim> claim();

    /**
     * An upper bound on how long ago this replica had applied everything then committed, or {@code Long.MAX_VALUE} if
     * it cannot tell. Holds through pauses and late messages.
     */
    long stalenessMillis();

    /** False while it follows a leader that it cannot show to be only a few seconds ahead. */
    boolean isCaughtUp();

    /** False on a leader that lacks a majority of disks that take writes. It should start no new writes. */
    boolean hasRoom();

    /** On a leader, whether a majority of the group are answering, and say that they are seconds behind in applying. */
    boolean areFollowersBehind();

    /** While a leader slows its writes for a replica to catch up, how far they are ahead of their pace, and at least 1. Otherwise 0. */
    long paceDebtMillis();

    /** A follower may hear of commits some tens of milliseconds late. This asks for them at once, for a short while. */
    void hurry();

    /**
     * A leader's followers hear at once of what it has committed. One whose disk is all that is left then knows that
     * the entries have taken effect elsewhere.
     */
    void announceCommits();

    /** Returns the same future, having called {@link #hurry} if it has to wait. */
    default <T> CompletableFuture<T> hurryFor(CompletableFuture<T> progress) {
        if (!progress.isDone()) {
            hurry();
        }
        return progress;
    }

    /** Whether there are three voters, on the wanted nodes, none known to be recovering, and no change under way. */
    boolean isSettled();

    /** The voters that this leader has seen far behind for a minute and gaining nothing, while another keeps up. */
    List<String> laggards();

    /**
     * Asks this leader to move the replicas to these three nodes, one safe step at a time. It is forgotten with the
     * leadership, so the caller repeats it. A forgetful disk catches up in place without being asked.
     */
    void moveTo(List<String> nodes);

    /** While all three voters are sound, this replica as leader promotes only a learner that passes this too. */
    void awaitLearners(Predicate<String> isReady);

    /** Soon replaces this replica's state machine with one loaded from its checkpoint and log. A leader steps down. */
    void reloadState();

    /** Gives up this replica's state and checkpoint as wrong, and soon fetches a peer's. It keeps its vote. */
    void fetchStateAgain();

    /** Asks this leader to hand over to another voter, if that one is fit and no other change is under way. */
    void transferLeadership(String node);
}
