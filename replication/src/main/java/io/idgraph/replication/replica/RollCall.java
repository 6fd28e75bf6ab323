package io.idgraph.replication.replica;

import io.idgraph.replication.model.Doubt;
import io.idgraph.replication.model.Membership;
import io.idgraph.replication.model.ReplicaState;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a replica that has just started, or doubts its disk, may take part in its group.
 *
 * <p>A disk that something has vouched for needs only a majority. Any other needs every other member. Whatever it once
 * voted for or acknowledged, one of them asked it to, so their highest term and best log cover all its promises, unless
 * one of them has forgotten too.
 */
final class RollCall {
    private final String self;
    private final long nonce;
    private final Map<String, ReplicaState> answers = new TreeMap<>();
    private final Set<String> contacts = new TreeSet<>();

    RollCall(String self, long nonce) {
        this.self = self;
        this.nonce = nonce;
    }

    /** Whether every acknowledged write is still on one of the voters. Answers must be in from all of them. */
    static boolean nothingIsLost(Membership members, Map<String, ReplicaState> answers) {
        // A disk that has lately forgotten founds each new group in doubt. With no election yet, there is no write.
        boolean isNew = answers.values().stream().allMatch(answer -> answer.term() == 0);
        long forgetful = count(members, answers, Doubt.LOST) + (isNew ? 0 : count(members, answers, Doubt.OLD));
        return forgetful <= 1 && forgetful < members.voters().size();
    }

    long nonce() {
        return nonce;
    }

    /** Notes a node that has spoken of the group. The members on record here may be long gone. */
    boolean addContact(String node) {
        return contacts.add(node);
    }

    void answered(String node, ReplicaState standing) {
        answers.put(node, standing);
    }

    Set<String> nodesToAsk(ReplicaState own) {
        ReplicaState best = best(own);
        Set<String> nodes = new TreeSet<>(contacts);
        nodes.addAll(best.members().nodes());
        nodes.addAll(best.committed().members().voters());
        nodes.remove(self);
        return nodes;
    }

    /** A learner's longer log promised nothing, and no candidate might ever match it. */
    ReplicaState bestOfVoters(ReplicaState own) {
        return answers.entrySet().stream()
                .filter(answer -> answer.getValue().members().voters().contains(answer.getKey()))
                .map(Map.Entry::getValue)
                .reduce(ReplicaState::better)
                .orElse(own);
    }

    @Nullable
    String bestOther() {
        return answers.entrySet().stream()
                .filter(answer -> !answer.getKey().equals(self))
                .reduce((a, b) -> a.getValue().last().isBefore(b.getValue().last()) ? b : a)
                .map(Map.Entry::getKey)
                .orElse(null);
    }

    int highestTerm(ReplicaState own) {
        return answers.values().stream().mapToInt(ReplicaState::term).reduce(own.term(), Math::max);
    }

    /** A majority will do once the disk has been vouched for, and slow voters have had time to answer since. */
    boolean isComplete(ReplicaState own, boolean majorityWillDo) {
        answers.put(self, own);
        ReplicaState best = best(own);
        Membership members = best.members();
        if (members.voters().isEmpty()) {
            return false;
        }
        if (own.doubt() == Doubt.NONE) {
            long present =
                    members.voters().stream().filter(answers::containsKey).count();
            boolean isVoter = members.voters().contains(self);
            return present
                    >= (majorityWillDo || !isVoter
                            ? members.majority()
                            : members.voters().size());
        }
        // While a change of members is uncommitted, a leader may yet be elected under either list.
        return coversPromises(members) && coversPromises(best.committed().members());
    }

    private ReplicaState best(ReplicaState own) {
        return answers.values().stream().reduce(own, ReplicaState::better);
    }

    private boolean coversPromises(Membership members) {
        if (!members.voters().contains(self) && count(members, answers, Doubt.NONE) >= members.majority()) {
            return true;
        }
        // This replica may have promoted a learner, or voted for it, and forgotten.
        return answers.keySet().containsAll(members.nodes()) && nothingIsLost(members, answers);
    }

    private static long count(Membership members, Map<String, ReplicaState> answers, Doubt doubt) {
        return answers.entrySet().stream()
                .filter(answer -> members.voters().contains(answer.getKey())
                        && answer.getValue().doubt() == doubt)
                .count();
    }
}
