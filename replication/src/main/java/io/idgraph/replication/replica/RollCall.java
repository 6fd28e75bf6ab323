package io.idgraph.replication.replica;

import io.idgraph.replication.model.Doubt;
import io.idgraph.replication.model.Membership;
import io.idgraph.replication.model.Standing;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Decides when a replica that has just started, or doubts its disk, may take part in its group.
 *
 * <p>With no sign of trouble it needs only a majority, each of whom has compared the disk with the mark it remembers.
 * In doubt, a voter needs every other voter. Whatever it once voted for or acknowledged, one of them asked it to, so
 * their highest term and best log cover all its promises. It votes from then on as if it had those.
 */
final class RollCall {
    private final String self;
    private final long nonce;
    private final Map<String, Standing> answers = new TreeMap<>();
    private final Set<String> contacts = new TreeSet<>();

    RollCall(String self, long nonce) {
        this.self = self;
        this.nonce = nonce;
    }

    long nonce() {
        return nonce;
    }

    /** Notes a node that has spoken of the group. The members on record here may be long gone. */
    boolean addContact(String node) {
        return contacts.add(node);
    }

    void answered(String node, Standing standing) {
        answers.put(node, standing);
    }

    Set<String> nodesToAsk(Standing own) {
        Standing best = best(own);
        Set<String> nodes = new TreeSet<>(contacts);
        nodes.addAll(best.members().nodes());
        nodes.addAll(best.committed().members().voters());
        nodes.remove(self);
        return nodes;
    }

    /** A learner's longer log promised nothing, and no candidate might ever match it. */
    Standing bestOfVoters(Standing own) {
        return answers.entrySet().stream()
                .filter(answer -> answer.getValue().members().voters().contains(answer.getKey()))
                .map(Map.Entry::getValue)
                .reduce(Standing::better)
                .orElse(own);
    }

    private Standing best(Standing own) {
        return answers.values().stream().reduce(own, Standing::better);
    }

    int highestTerm(Standing own) {
        return answers.values().stream().mapToInt(Standing::term).reduce(own.term(), Math::max);
    }

    /** A slow voter may be the only witness, so a bare majority will do only once patience has run out. */
    boolean isComplete(Standing own, boolean outOfPatience) {
        answers.put(self, own);
        Standing best = best(own);
        Membership members = best.members();
        if (members.voters().isEmpty()) {
            return false;
        }
        if (own.doubt() == Doubt.NONE) {
            long present =
                    members.voters().stream().filter(answers::containsKey).count();
            return present
                    >= (outOfPatience ? members.majority() : members.voters().size());
        }
        // While a change of members is uncommitted, a leader may yet be elected under either list.
        return coversPromises(members) && coversPromises(best.committed().members());
    }

    private boolean coversPromises(Membership members) {
        if (!members.voters().contains(self) && count(members, Doubt.NONE) >= members.majority()) {
            return true;
        }
        // Short of three voters, one of them and a learner can commit the learner's promotion, and more, by themselves.
        List<String> needed = members.voters().size() < Reconciler.VOTERS ? members.nodes() : members.voters();
        // Two voters that have lost their data may have been the only ones to hold a write.
        long lost = count(members, Doubt.LOST);
        return answers.keySet().containsAll(needed)
                && lost <= 1
                && lost < members.voters().size();
    }

    private long count(Membership members, Doubt doubt) {
        return answers.entrySet().stream()
                .filter(answer -> members.voters().contains(answer.getKey())
                        && answer.getValue().doubt() == doubt)
                .count();
    }
}
