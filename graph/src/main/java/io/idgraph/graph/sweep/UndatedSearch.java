package io.idgraph.graph.sweep;

import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.query.HeldPartners;
import io.idgraph.graph.query.ReadPlanner;
import io.idgraph.graph.state.Horizons;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Counts, in bounded steps, the identifiers of some types that no event with a usable time has named. It then looks for
 * one identifier of each type that had none of those.
 */
public final class UndatedSearch {
    private final SortedSet<String> types;
    private final SortedSet<String> unmet;
    private final Map<String, Long> undated = new HashMap<>();
    private final boolean countsUndated;
    private final ProfileWalk ofUndated;
    private final ProfileWalk ofUnmet;

    /** @param countsUndated false to only look for one of each type */
    public UndatedSearch(Policy policy, Set<String> types, boolean countsUndated) {
        this.countsUndated = countsUndated;
        this.types = new TreeSet<>(types);
        unmet = new TreeSet<>(types);
        ofUndated = new ProfileWalk(policy, horizons(types, Marks.FIRST_DATE), 0);
        ofUnmet = new ProfileWalk(policy, Horizons.NONE, 0);
    }

    public boolean isDone() {
        return !isCounting() && (unmet.isEmpty() || ofUnmet.isOver());
    }

    /** The result is what has been found so far. */
    public ScatterGather<List<TypeCount>> nextStep(ReadPlanner reads) {
        if (isCounting()) {
            return ofUndated.nextPage(reads, found -> take(found, 1));
        }
        ofUnmet.lookBefore(horizons(unmet, Long.MAX_VALUE));
        return ofUnmet.nextPage(reads, found -> take(found, 0));
    }

    private boolean isCounting() {
        return countsUndated && !ofUndated.isOver();
    }

    private List<TypeCount> take(List<List<HeldPartners>> byProfile, long undatedEach) {
        byProfile.stream().flatMap(List::stream).forEach(each -> {
            String type = PackedIdentifier.typeCountedAs(each.member().packed(), 0);
            unmet.remove(type);
            undated.merge(type, undatedEach, Long::sum);
        });
        return types.stream()
                .map(type -> new TypeCount(type, undated.getOrDefault(type, 0L), !unmet.contains(type)))
                .toList();
    }

    private static Horizons horizons(Collection<String> types, long ts) {
        return types.stream().map(type -> Horizons.NONE.raised(type, ts)).reduce(Horizons.NONE, Horizons::raisedTo);
    }
}
