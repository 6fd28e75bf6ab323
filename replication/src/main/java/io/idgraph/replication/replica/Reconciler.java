package io.idgraph.replication.replica;

import io.idgraph.replication.model.Membership;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the next step from a group's members towards the wanted nodes: add a learner, let it catch up, remove the old
 * voter, promote. MicroRaft can lose writes with four voters, or when a leader removes itself, so neither ever happens.
 */
final class Reconciler {
    static final int VOTERS = 3;

    private Reconciler() {}

    sealed interface Step {}

    record Change(Membership members) implements Step {}

    record HandOver(String voter) implements Step {}

    /** With nothing wanted, it only finishes a move that has already removed a voter. */
    static @Nullable Step next(Membership members, String leader, List<String> wanted, Predicate<String> isCaughtUp) {
        String learner =
                members.learners().isEmpty() ? null : members.learners().getFirst();
        if (learner != null && members.voters().size() < VOTERS && isCaughtUp.test(learner)) {
            return new Change(members.promoting(learner));
        }
        if (wanted.isEmpty()) {
            return null;
        }
        if (learner != null && !wanted.contains(learner)) {
            return new Change(members.without(learner));
        }
        if (learner == null) {
            return wanted.stream()
                    .filter(node -> !members.contains(node))
                    .findFirst()
                    .map(node -> new Change(members.withLearner(node)))
                    .orElse(null);
        }
        return isCaughtUp.test(learner) ? makeRoom(members, leader, wanted, isCaughtUp) : null;
    }

    /** The two voters that remain must both be well, since either can then stop the group. */
    private static @Nullable Step makeRoom(
            Membership members, String leader, List<String> wanted, Predicate<String> isCaughtUp) {
        List<String> others = members.without(leader).voters();
        for (String voter : others) {
            if (!wanted.contains(voter)
                    && others.stream().allMatch(node -> node.equals(voter) || isCaughtUp.test(node))) {
                return new Change(members.without(voter));
            }
        }
        boolean onlyLeaderMustGo = !wanted.contains(leader) && wanted.containsAll(others);
        return onlyLeaderMustGo
                ? others.stream()
                        .filter(isCaughtUp)
                        .findFirst()
                        .map(HandOver::new)
                        .orElse(null)
                : null;
    }
}
