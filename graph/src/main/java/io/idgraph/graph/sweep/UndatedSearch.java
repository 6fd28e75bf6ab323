package io.idgraph.graph.sweep;

import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.query.ReadPlanner;
import io.idgraph.graph.state.Horizons;
import java.util.List;
import java.util.Set;

/** Counts, in bounded steps, the identifiers of some types that no event with a usable time has named. */
public final class UndatedSearch {
    private final ProfileWalk walk;
    private long count;

    public UndatedSearch(Policy policy, Set<String> types) {
        Horizons firstDates = Horizons.NONE;
        for (String type : types) {
            firstDates = firstDates.raised(type, Marks.FIRST_DATE);
        }
        walk = new ProfileWalk(policy, firstDates);
    }

    public boolean isDone() {
        return walk.isOver();
    }

    /** The result is the count so far. */
    public ScatterGather<Long> nextStep(ReadPlanner reads) {
        return walk.nextPage(reads, byProfile -> {
            count += byProfile.stream().mapToLong(List::size).sum();
            return count;
        });
    }
}
