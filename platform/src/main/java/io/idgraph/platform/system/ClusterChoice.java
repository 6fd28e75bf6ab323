package io.idgraph.platform.system;

import io.idgraph.platform.Problem;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Which cluster an empty node joins. It goes by the nodes that it has dialed, since a caller may be from a cluster that
 * once had a member at this address, and may have a seed's name.
 */
final class ClusterChoice {
    /** How long to wait for more seeds before going by fewer than half. */
    private static final long SEEDS_WAIT_MILLIS = 2_000;

    private final Set<String> otherSeeds;
    private final Map<String, ClusterId> dialed = new TreeMap<>();
    private final Map<String, ClusterId> callers = new TreeMap<>();
    private boolean hasHadAnswer;
    private boolean hasWaited;
    private long firstMetMillis;

    ClusterChoice(Set<String> otherSeeds) {
        this.otherSeeds = otherSeeds;
    }

    /** Says whether to join this peer's cluster. */
    boolean isSettledBy(String peer, ClusterId theirs, boolean wasDialed, long nowMillis) {
        // Two empty nodes connect, so the one that was called never dials.
        hasHadAnswer |= wasDialed || (otherSeeds.contains(peer) && !theirs.isKnown());
        if (!theirs.isKnown()) {
            return false;
        }
        firstMetMillis = dialed.isEmpty() && callers.isEmpty() ? nowMillis : firstMetMillis;
        (wasDialed ? dialed : callers).put(peer, theirs);
        List<ClusterId> ofSeeds = otherSeeds.stream()
                .map(seed -> dialed.getOrDefault(seed, ClusterId.NONE))
                .toList();
        hasWaited = nowMillis - firstMetMillis >= SEEDS_WAIT_MILLIS;
        return areMostlyIn(ofSeeds, theirs)
                || (hasWaited && !waitsForSeeds() && areMostlyIn(witnesses().values(), theirs));
    }

    List<Problem> problems() {
        if (waitsForSeeds()) {
            return hasWaited ? List.of(new Problem("other_cluster", silentSeeds())) : List.of();
        }
        Collection<ClusterId> clusters = witnesses().values();
        return clusters.stream().allMatch(one -> clusters.stream().allMatch(one::agreesWith))
                ? List.of()
                : List.of(new Problem(
                        "other_cluster",
                        "cannot tell which cluster to join, as its peers are in several: " + witnesses()
                                + ". Stop those that do not belong, and restart this node"));
    }

    private boolean waitsForSeeds() {
        return !hasHadAnswer && !otherSeeds.isEmpty();
    }

    private String silentSeeds() {
        return "is called by " + callers.keySet() + ", but joins no cluster while none of its seeds answers."
                + " Start a seed, or restart this node with running nodes as its seeds";
    }

    /** When a backup lacks all the seeds, they are empty too, and only callers know the cluster. */
    private Map<String, ClusterId> witnesses() {
        return dialed.isEmpty() ? callers : dialed;
    }

    private static boolean areMostlyIn(Collection<ClusterId> peers, ClusterId cluster) {
        return 2 * peers.stream().filter(cluster::agreesWith).count() > peers.size();
    }
}
