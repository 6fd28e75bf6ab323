package io.idgraph.replication.replica;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Decides which replicas of a starting node load first. A group serves as soon as one replica has its state, since the
 * others can vote and store entries without theirs. So when all nodes start at once, each begins with the groups that
 * it led, which is about a third of the work.
 */
final class LoadOrder {
    /** Most urgent first. */
    private enum Need {
        LIKELY_LEADER,
        POSSIBLE_LEADER,
        SPARE
    }

    private LoadOrder() {}

    /** Holds back all but the most needed. Returns whether the node has loaded what the cluster waits for. */
    static boolean arrange(Collection<Replica> replicas) {
        List<Replica> loading = replicas.stream().filter(Replica::isLoading).toList();
        Need most = loading.stream()
                .map(LoadOrder::needOf)
                .min(Comparator.naturalOrder())
                .orElse(Need.SPARE);
        replicas.forEach(replica -> replica.applied()
                .holdBack(replica.isLoading() && needOf(replica).compareTo(most) > 0));
        return loading.isEmpty() || (most == Need.SPARE && replicas.stream().anyMatch(Replica::isRaftLeader));
    }

    private static Need needOf(Replica replica) {
        if (replica.hearsLeader()) {
            return Need.SPARE;
        }
        return replica.leadsOrLedLast() ? Need.LIKELY_LEADER : Need.POSSIBLE_LEADER;
    }
}
