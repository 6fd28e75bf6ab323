package io.idgraph.graph.sweep;

import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.query.DueMembers;
import io.idgraph.graph.query.HeldPartners;
import io.idgraph.graph.query.ReadPlanner;
import io.idgraph.graph.query.Rounds;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.table.Keys;
import java.util.List;
import java.util.function.Function;

/** Goes over all of a tenant's profiles for due members: the giants first, since their pieces go to the slices. */
final class ProfileWalk {
    private final Horizons times;
    private final long seenBeforeUpgrade;
    private boolean amongGiants = true;
    private DueMembers.Place place = DueMembers.Place.START;

    ProfileWalk(Policy policy, Horizons times) {
        this.times = times;
        seenBeforeUpgrade = policy.seenBeforeUpgrade();
    }

    boolean isOver() {
        return place.key() == Keys.END;
    }

    double progress() {
        return amongGiants ? 0 : (double) place.key() / Keys.END;
    }

    /** Moves on only when the result is taken. */
    <R> ScatterGather<R> nextPage(ReadPlanner reads, Function<List<List<HeldPartners>>, R> taker) {
        Rounds rounds = reads.rounds();
        DueMembers page = new DueMembers(rounds, amongGiants, place, times, seenBeforeUpgrade);
        boolean ofGiants = amongGiants;
        return rounds.gather(() -> {
            boolean endsGiants = ofGiants && page.next().key() == Keys.END;
            amongGiants = ofGiants && !endsGiants;
            place = endsGiants ? DueMembers.Place.START : page.next();
            return taker.apply(page.byProfile());
        });
    }
}
