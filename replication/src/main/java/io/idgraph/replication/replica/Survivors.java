package io.idgraph.replication.replica;

import io.idgraph.replication.model.Doubt;
import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.model.Membership;
import io.idgraph.replication.model.Presence;
import io.idgraph.replication.model.ReplicaState;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicas of a leaderless group that are answering: whether they can go on by themselves, and from whose log. */
final class Survivors {
    private static final Comparator<Presence> BY_LOG = Comparator.comparing(
            Presence::held, Comparator.comparingInt(EntryId::term).thenComparingLong(EntryId::index));

    private final NavigableMap<String, Presence> present;
    private final Map<String, ReplicaState> standings = new TreeMap<>();
    private final Membership members;
    private final List<String> needed;

    Survivors(NavigableMap<String, Presence> present) {
        this.present = present;
        present.forEach((node, presence) -> standings.put(node, presence.standing()));
        members = standings.values().stream()
                .reduce(ReplicaState::better)
                .orElseThrow()
                .members();
        needed = members.nodes();
    }

    /** The one with the best log. Every survivor comes to the same answer. */
    @Nullable
    String heir() {
        return bestFirst().findFirst().orElse(null);
    }

    boolean isStalled() {
        List<Presence> ableToCatchUp = members.voters().stream()
                .filter(present::containsKey)
                .map(present::get)
                .filter(voter -> isHeld(voter.standing().last()))
                .toList();
        boolean allWillBeAdmitted = absent().isEmpty()
                && ableToCatchUp.size() == members.voters().size()
                && RollCall.nothingIsLost(members, standings);
        return !allWillBeAdmitted
                && ableToCatchUp.stream().filter(Presence::isAdmitted).count() < members.majority();
    }

    /** No accident does this: somebody has restored the whole group, or moved it. */
    boolean areAllCopies() {
        return absent().isEmpty() && members.voters().stream().allMatch(voter -> doubtOf(voter) == Doubt.OLD);
    }

    /** The reopened group needs a majority too, so that no write is ever acknowledged from one copy. */
    boolean canReopenWithout(Collection<String> gone) {
        return gone.containsAll(absent())
                && needed.size() - absent().size() >= reopenedMembers().majority();
    }

    /** Any move is cut short: the three with the best logs are the voters, and those absent come last. */
    Membership reopenedMembers() {
        return new Membership(
                Stream.concat(bestFirst(), absent().stream())
                        .limit(Reconciler.VOTERS)
                        .toList(),
                List.of());
    }

    int highestTerm() {
        return standings.values().stream().mapToInt(ReplicaState::term).max().orElseThrow();
    }

    List<String> absent() {
        return needed.stream().filter(node -> !present.containsKey(node)).toList();
    }

    List<String> forgetful() {
        return needed.stream().filter(node -> doubtOf(node) != Doubt.NONE).toList();
    }

    private Stream<String> bestFirst() {
        return present.entrySet().stream()
                .filter(entry -> needed.contains(entry.getKey()))
                .sorted(Map.Entry.comparingByValue(BY_LOG.reversed()))
                .map(Map.Entry::getKey);
    }

    private boolean isHeld(EntryId entry) {
        return present.values().stream().anyMatch(presence -> !presence.held().isBefore(entry));
    }

    private Doubt doubtOf(String node) {
        ReplicaState standing = standings.get(node);
        return standing == null ? Doubt.NONE : standing.doubt();
    }
}
