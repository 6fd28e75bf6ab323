package io.idgraph.replication.recovery;

import io.idgraph.replication.Hint;
import io.idgraph.replication.model.CommitPoint;
import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.model.Membership;
import io.idgraph.replication.model.ReplicaState;
import io.idgraph.replication.model.Trust;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What some of a group's replicas have said of themselves, and what follows from it. The members are those of two
 * lists, since a leader may be elected under either: the last in the best log, and the last known to be committed.
 *
 * @param hint the newest that any of them has. They may all be leftovers of a group that has long moved there
 */
record Roster(NavigableMap<String, ReplicaState> states, Hint hint) {
    EntryId bestLog() {
        return best().last();
    }

    Membership newestMembers() {
        return best().members();
    }

    List<Membership> lists() {
        CommitPoint committed = states.values().stream()
                .map(ReplicaState::committed)
                .max(Comparator.comparing(CommitPoint::entry))
                .orElseThrow();
        return List.of(newestMembers(), committed.members());
    }

    /** Learners too: one may have been promoted, or have helped to commit its own promotion, without knowing. */
    List<String> members() {
        return lists().stream()
                .flatMap(list -> list.nodes().stream())
                .distinct()
                .toList();
    }

    /**
     * Most of the hinted voters must answer too. Not all, since a hint that is one move behind may name a dead node. But a
     * later generation than any here may so far be on only one of them.
     */
    List<String> absent() {
        long hintedHere = hint.voters().stream().filter(states::containsKey).count();
        boolean needsHinted = !hasLeader()
                && (isSuperseded() || 2 * hintedHere <= hint.voters().size());
        return Stream.concat(members().stream(), needsHinted ? hint.voters().stream() : Stream.empty())
                .distinct()
                .filter(node -> !states.containsKey(node))
                .toList();
    }

    boolean mayHaveMoved() {
        return highestTerm() > 0 && !hasLeader();
    }

    /** Whether the group is known to have been reopened since any of these logs was written. */
    boolean isSuperseded() {
        return hint.supersedes(bestLog().generation());
    }

    /** Whether those without proof could have committed entries among themselves, and all have forgotten them. */
    boolean isInDoubt() {
        boolean hasBeenLed = bestLog().term() > 0 || hint.version() > 0;
        // A restart has just leapt, and its members are all unproven.
        return hasBeenLed
                && !bestLog().isReopening()
                && lists().stream()
                        .anyMatch(list -> those(list.voters(), state -> state.trust() != Trust.PROVEN)
                                        .count()
                                >= list.majority());
    }

    List<String> membersThatAre(Predicate<ReplicaState> test) {
        return those(members(), test).toList();
    }

    int highestTerm() {
        return states.values().stream().mapToInt(ReplicaState::term).max().orElseThrow();
    }

    /**
     * Whether the highest term and the best log here cover all that this replica can have promised. Whatever it voted
     * for or acknowledged, another member asked it to, so a voter needs them all. One that votes in neither list need
     * not wait for a dead voter that it is to replace, but only the leader knows what it has acknowledged.
     */
    boolean coversPromisesOf(String node) {
        boolean isVoter = lists().stream().anyMatch(list -> list.voters().contains(node));
        return isWhole() || (!isVoter && hasLeader() && hasMajorities(state -> state.trust() == Trust.PROVEN));
    }

    /** Whether every member is here, and every acknowledged write is still on one of them. */
    boolean isWhole() {
        return absent().isEmpty() && !isSuperseded() && lists().stream().allMatch(this::hasLostNothing);
    }

    boolean hasMajorities(Predicate<ReplicaState> test) {
        return lists().stream().allMatch(list -> those(list.voters(), test).count() >= list.majority());
    }

    private boolean hasLeader() {
        int term = highestTerm();
        return states.values().stream().anyMatch(state -> state.isLeader() && state.term() == term);
    }

    private boolean hasLostNothing(Membership list) {
        // An old disk founds each new group as old. With no election yet, there is no write to lose.
        Trust worstHarmless = highestTerm() == 0 ? Trust.OLD : Trust.UNPROVEN;
        long forgetful = those(list.voters(), state -> state.trust().isWorseThan(worstHarmless))
                .count();
        return forgetful <= 1 && forgetful < list.voters().size();
    }

    private ReplicaState best() {
        return Collections.max(states.values(), Comparator.comparing(ReplicaState::last));
    }

    private Stream<String> those(List<String> nodes, Predicate<ReplicaState> test) {
        return nodes.stream().filter(node -> states.containsKey(node) && test.test(states.get(node)));
    }
}
