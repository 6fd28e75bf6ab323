package io.idgraph.replication.replica;

import io.idgraph.platform.LoopIds;
import io.idgraph.replication.model.Membership;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the next step from a group's members towards the wanted nodes: add a learner, let it catch up, promote it,
 * remove the old voter. Three of four voters can go on, so no single failure stops a move. A voter that has already
 * failed is removed first, since the learner would otherwise be needed too. MicroRaft can elect two leaders when one
 * removes itself, so that never happens.
 */
final class Reconciler {
    private Reconciler() {}

    sealed interface Step {}

    record Change(Membership members) implements Step {}

    record HandOver(String voter) implements Step {}

    /** With nothing wanted, it only finishes a move that has already removed a voter. */
    static @Nullable Step next(
            Membership members,
            String leader,
            List<String> wanted,
            Predicate<String> isCaughtUp,
            Predicate<String> hasFailed) {
        String learner =
                members.learners().isEmpty() ? null : members.learners().getFirst();
        if (learner != null && isBesideVoter(learner, members)) {
            return new Change(members.without(learner));
        }
        if (learner != null && members.voters().size() < Membership.VOTERS && isCaughtUp.test(learner)) {
            return new Change(members.promoting(learner));
        }
        if (wanted.isEmpty()) {
            return null;
        }
        if (members.voters().size() > Membership.VOTERS) {
            return dropVoter(members, leader, wanted, isCaughtUp, hasFailed);
        }
        if (learner != null && !wanted.contains(learner)) {
            return new Change(members.without(learner));
        }
        if (learner == null) {
            return wanted.stream()
                    .filter(node -> !isBesideVoter(node, members))
                    .findFirst()
                    .map(node -> new Change(members.withLearner(node)))
                    .orElse(null);
        }
        if (!isCaughtUp.test(learner)) {
            return null;
        }
        List<String> failed =
                members.without(leader).voters().stream().filter(hasFailed).toList();
        if (failed.isEmpty()) {
            return new Change(members.promoting(learner));
        }
        return wanted.containsAll(failed) ? null : dropVoter(members, leader, wanted, isCaughtUp, hasFailed);
    }

    /** In either order, a move between two loops of a node has a step in which the loss of one machine stops the group. */
    private static boolean isBesideVoter(String loop, Membership members) {
        return members.voters().stream().anyMatch(voter -> LoopIds.shareNode(voter, loop));
    }

    /** A sound voter is dropped only if all that remain are well. */
    private static @Nullable Step dropVoter(
            Membership members,
            String leader,
            List<String> wanted,
            Predicate<String> isCaughtUp,
            Predicate<String> hasFailed) {
        List<String> others = members.without(leader).voters();
        for (String voter : others) {
            boolean restAreWell = others.stream().allMatch(node -> node.equals(voter) || isCaughtUp.test(node));
            if (!wanted.contains(voter)
                    && (restAreWell || (hasFailed.test(voter) && others.size() == Membership.VOTERS))) {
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
