package io.idgraph.control.identity;

import io.idgraph.platform.Problem;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Which cluster an empty node joins. It goes only by the seeds that it has dialed, since a caller may be from a cluster
 * that once had a member at this address, and may have a seed's name.
 */
final class ClusterChoice {
    /** How long to wait for more seeds before going by fewer than half. */
    private static final long SEEDS_WAIT_MILLIS = 2_000;

    private final Set<String> otherSeeds;
    private final SortedMap<String, Greeting> answers = new TreeMap<>();
    private final SortedSet<String> callers = new TreeSet<>();
    private long firstMetMillis;
    private boolean hasWaited;

    ClusterChoice(Set<String> otherSeeds) {
        this.otherSeeds = otherSeeds;
    }

    /** Says whether to join the cluster of this peer, which has one. */
    boolean isSettledBy(String peer, Greeting theirs, boolean wasDialed, long nowMillis) {
        boolean isAnswer = wasDialed && otherSeeds.contains(peer);
        firstMetMillis = answers.isEmpty() && (isAnswer || callers.isEmpty()) ? nowMillis : firstMetMillis;
        hasWaited = nowMillis - firstMetMillis >= SEEDS_WAIT_MILLIS;
        if (!isAnswer) {
            callers.add(peer);
            return false;
        }
        answers.put(peer, theirs);
        return 2 * answers.values().stream().filter(theirs::isOnSideOf).count()
                > (hasWaited ? answers.size() : otherSeeds.size());
    }

    List<Problem> problems() {
        if (!hasWaited) {
            return List.of();
        }
        String trouble = answers.isEmpty()
                ? "is called by " + callers
                        + ", but joins no cluster while none of its seeds is in one. Start a seed, or restart this node with running nodes as its seeds"
                : "cannot tell which cluster to join, as its seeds are in several: " + answers
                        + ". Stop those that do not belong, and restart this node";
        return List.of(new Problem(Identity.OTHER_CLUSTER, trouble));
    }
}
