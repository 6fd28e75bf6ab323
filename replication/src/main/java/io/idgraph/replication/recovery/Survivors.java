package io.idgraph.replication.recovery;

import io.idgraph.replication.Stall;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.model.Membership;
import io.idgraph.replication.model.ReplicaState;
import io.idgraph.replication.model.Trust;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicas of a leaderless group that are answering: whether they can go on by themselves, and from whose log. */
record Survivors(Roster present) {
    /** The one with the best log. Every survivor comes to the same answer. */
    @Nullable
    String heir() {
        return bestFirst().findFirst().orElse(null);
    }

    /** Why the group cannot go on, or null if it will. */
    Stall.@Nullable Cause stallCause() {
        if (present.isSuperseded()) {
            return Stall.Cause.LOST_DISKS;
        }
        if (present.hasMajorities(state -> state.trust() == Trust.PROVEN && isHeld(state.last()))
                || (present.isWhole() && isHeld(present.bestLog()))) {
            return null;
        }
        if (present.hasMajorities(this::seemsSound)) {
            return present.hasMajorities(state -> seemsSound(state) && !lacksWitness(state))
                    ? Stall.Cause.UNPROVEN_DISKS
                    : Stall.Cause.ABSENT_WITNESS;
        }
        return present.absent().isEmpty() || !forgetful().isEmpty() ? Stall.Cause.LOST_DISKS : Stall.Cause.ABSENT_NODES;
    }

    Stall stall(int group, String best, Stall.Cause cause) {
        List<String> unproven = present.membersThatAre(
                cause == Stall.Cause.ABSENT_WITNESS ? this::lacksWitness : state -> state.trust() == Trust.UNPROVEN);
        return new Stall(group, cause, best, present.absent(), forgetful(), unproven);
    }

    /** The reopened group needs a majority too, so that no write is ever acknowledged from one copy. */
    boolean canReopenWithout(Collection<String> gone) {
        return gone.containsAll(present.absent())
                && bestFirst().count() >= reopenedMembers().majority();
    }

    /** Any move is cut short: the three with the best logs are the voters, and those absent come last. */
    Membership reopenedMembers() {
        return new Membership(
                Stream.concat(bestFirst(), present.absent().stream())
                        .limit(Membership.VOTERS)
                        .toList(),
                List.of());
    }

    /** How far the heir's log is known to be committed, or is on most of the voters, as all that was acknowledged is. */
    long certainIndex(GroupStore heir) {
        long committed = present.states().values().stream()
                .map(state -> state.committed().entry())
                .filter(heir.log()::holds)
                .mapToLong(EntryId::index)
                .reduce(heir.lastKnownCommit(), Math::max);
        Membership members = present.newestMembers();
        long onMost = members.voters().stream()
                .filter(present.states()::containsKey)
                .map(present.states()::get)
                .map(state -> heir.log().sharedThrough(state.last()))
                .sorted(Comparator.reverseOrder())
                .skip(members.majority() - 1)
                .findFirst()
                .orElse(0L);
        return Math.max(committed, onMost);
    }

    private List<String> forgetful() {
        return present.membersThatAre(state -> state.trust().isForgetful() || present.isSuperseded());
    }

    private Stream<String> bestFirst() {
        List<String> members = present.members();
        return present.states().entrySet().stream()
                .filter(entry -> members.contains(entry.getKey()))
                .sorted(Map.Entry.comparingByValue(
                        Comparator.comparing(ReplicaState::held).reversed()))
                .map(Map.Entry::getKey);
    }

    private boolean seemsSound(ReplicaState state) {
        return !state.trust().isForgetful() && isHeld(state.last());
    }

    private boolean lacksWitness(ReplicaState state) {
        String witness = state.awaitedWitness();
        return witness != null && !present.states().containsKey(witness);
    }

    private boolean isHeld(EntryId entry) {
        return present.states().values().stream()
                .anyMatch(state -> !state.held().isBefore(entry));
    }
}
