package io.idgraph.replication;

import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The Raft groups that have a replica on this node. A replica also appears when a group's leader invites this node. */
public interface Replicas {
    /** Who this node is, or null until its disk has been read. A disk that is empty or has gone back has a new incarnation. */
    @Nullable
    Member self();

    /** Call before the disk has been read. */
    void consult(Guide guide);

    /** The replica here, if it has its state and may answer. */
    @Nullable
    Group group(int id);

    /** The same, for every group, in order of ID. */
    Collection<Group> groups();

    /** Sends its questions at once. This node need not have replicas of the groups. */
    TermSurvey surveyTerms(List<TermSurvey.Subject> subjects);

    /**
     * Starts a new group's replica. Does nothing unless {@link #self} is a founder and has never held the group, so it
     * is safe to repeat, and an empty disk never founds a group twice. It serves once all founders have
     * answered one another, and the first usually leads.
     */
    void found(int id, List<Member> founders);

    /** The groups that wait for an operator, and whose best log is here. */
    List<Stall> stalls();

    /** The groups with a log here from whose leader, if any, this node has heard nothing for about two seconds. */
    List<Integer> leaderless();

    /**
     * Takes an operator's word that this disk has not gone back. Replicas that wait only for want of proof count again
     * at once, and nothing leaps. Those that are known to be old or lost still wait.
     */
    void vouch();

    /**
     * Completes once the disk has no segment or checkpoint from before the call, so that nothing is left of what the
     * state machines had dropped by then. It waits for as long as any replica cannot write a checkpoint.
     */
    CompletableFuture<Void> rewriteFiles();

    /**
     * Reopens each of these groups that is among the {@link #stalls}, waits only for nodes that are gone for good, if
     * any, and has a majority without them. Writes that only the absent and the forgetful held are lost.
     */
    void acceptLoss(Collection<Integer> groups, Collection<String> gone);

    /** The groups of whose logs this disk has any. None until it has been read. */
    List<Integer> copies();

    /** See {@link Guide#hasGivenUp}. */
    boolean hasGivenUp(int id);

    /** Another process has spoken in this node's name, so every replica holds a roll call, as after a reboot. */
    void giveUpProof();

    /** What this disk has of each group. Null until it has been read, and its states are loaded. */
    @Nullable
    List<Holding> holdings();

    /**
     * Voids all that this disk has promised, for a restore whose groups go on as given. The node must have talked to no
     * other since its start, and may once the result is complete.
     */
    CompletableFuture<Void> prepareRestarts(NavigableMap<Integer, Restart> restarts);

    /**
     * Says, before the start, that this disk promises nothing until {@link #prepareRestarts}. The directory that it stands
     * in for then stays proven, in case the restore is called off.
     */
    void awaitRestarts();

    /** The same acceptance for a group of which no copy is left. It is reopened from here with an empty state. */
    void acceptTotalLoss(int id, List<String> members, Collection<String> gone);

    /**
     * True from the start until each state machine has what this disk knew to be committed. When peers are starting
     * too, so that this node must lead, it ends once every group that is still loading here has a leader elsewhere.
     */
    boolean isLoading();

    /** Whether this replica's state is still being built from its own disk. */
    boolean isLoading(int id);

    /**
     * Hands each group that this node leads to a voter that has caught up, as soon as there is one, and never stands for
     * election again. The node goes on voting and storing entries until it stops.
     */
    void retire();

    /** False while the disk is too full or failing to take writes. */
    boolean canWrite();

    /** Whether the log has taken no write for seconds, through errors or a sync that hangs. */
    boolean hasFailedDisk();

    /** Whether writes to the log have lately failed more than once, even if each was saved in the end. */
    boolean hasFlakyDisk();

    /** Whether this loop does not get the CPU that it needs, and other nodes lead all its groups. */
    boolean isRelieved();

    /** The same, once the lack of CPU is more than a passing one. */
    boolean isRelievedForLong();

    /** Whether only the reserve is left. */
    boolean hasFullDisk();

    /** True from some time before the disk is too full. */
    boolean isShortOfSpace();

    /** Makes an empty state machine for a group. */
    interface StateMachineFactory {
        StateMachine create(int groupId);
    }
}
