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
    private final long seenBeforeUpgrade;
    private final long firstKey;
    private Horizons times;
    private boolean amongGiants = true;
    private boolean hasGoneRound;
    private DueMembers.Place amongLastGiants = DueMembers.Place.at(Keys.END);
    private DueMembers.Place place = DueMembers.Place.START;

    ProfileWalk(Policy policy, Horizons times, long firstKey) {
        this.firstKey = firstKey;
        this.times = times;
        seenBeforeUpgrade = policy.seenBeforeUpgrade();
    }

    /** Changes what counts as due in the rest of the walk. */
    void lookBefore(Horizons newTimes) {
        times = newTimes;
    }

    /** An entry that drops a held pair saves the partner's profile too, which may lift that to the giants. */
    void endWithGiants() {
        amongLastGiants = DueMembers.Place.START;
    }

    boolean isOver() {
        return areSlicesDone() && amongLastGiants.key() == Keys.END;
    }

    /** Whether the last page ended in the middle of a profile. */
    boolean isWithinProfile() {
        return (areSlicesDone() ? amongLastGiants : place).belowAge() != Long.MAX_VALUE;
    }

    private boolean areSlicesDone() {
        return hasGoneRound && place.key() >= firstKey;
    }

    /** The part of the slices' keys that is done. */
    double progress() {
        return amongGiants ? 0 : (double) (place.key() - firstKey) / Keys.END + (hasGoneRound ? 1 : 0);
    }

    /** Moves on only when the result is taken. */
    <R> ScatterGather<R> nextPage(ReadPlanner reads, Function<List<List<HeldPartners>>, R> taker) {
        Rounds rounds = reads.rounds();
        if (areSlicesDone()) {
            DueMembers giants = new DueMembers(rounds, true, amongLastGiants, times, seenBeforeUpgrade);
            return rounds.gather(() -> {
                amongLastGiants = giants.next();
                return taker.apply(giants.byProfile());
            });
        }
        DueMembers page = new DueMembers(rounds, amongGiants, place, times, seenBeforeUpgrade);
        boolean ofGiants = amongGiants;
        return rounds.gather(() -> {
            place = page.next();
            if (place.key() == Keys.END && !hasGoneRound) {
                amongGiants = false;
                hasGoneRound = !ofGiants;
                place = DueMembers.Place.at(ofGiants ? firstKey : 0);
            }
            return taker.apply(page.byProfile());
        });
    }
}
