package io.idgraph.graph.rules;

import io.idgraph.graph.draft.End;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.profile.Edges;
import io.idgraph.graph.profile.History;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.profile.Neighbours;
import io.idgraph.graph.state.Home;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Lists the busiest identifiers, and suspects one that has more partners than a profile may have members. */
final class PartnerRate {
    /** A placeholder meets more new partners a day than this, on average. One person does not. */
    private static final int PARTNERS_A_DAY_MAX = 10;

    private static final int SPAN_PERCENT = 85;

    /** A hub's rate is judged at each new partner while that reads at most this many marks, and less often after. */
    private static final int MARKS_READ_PER_PARTNER = 1024;

    private final Home home;

    PartnerRate(Home home) {
        this.home = home;
    }

    /** All that it was ever paired with, but for the pairs that a removal has taken. */
    static long partnersOf(End end) {
        return end.profile().edges().degree(end.member) + end.partners().partners();
    }

    void noteNewPartner(End end, End partner) {
        long atMost = end.profile().size() - 1 + end.partners().partners();
        if (!home.busiestHubs().admits(atMost) && !areTooMany(atMost)) {
            return;
        }
        long partners = partnersOf(end);
        if (home.busiestHubs().admits(partners)) {
            home.busiestHubs().put(end.age(), partners, end.array, end.offset);
        }
        if (!areTooMany(partners)
                || !home.blocklist().maySuspect(end.identifier())
                || (isSeventh() && partner.isAlias())) {
            return;
        }
        partners -= isSeventh() ? end.profile().aliasesOf(end.member).size() : 0;
        if (areTooMany(partners) && !mayBeOnePersons(end, partners)) {
            home.blocklist().suspect(end.identifier());
        }
    }

    /** For an end that has lost partners to a removal, or is about to lose this many. */
    void recount(End end, int leaving) {
        long partners = partnersOf(end) - leaving;
        // Its listed count was one higher.
        home.busiestHubs().remove(end.age(), partners + 1);
        if (home.busiestHubs().admits(partners)) {
            home.busiestHubs().put(end.age(), partners, end.array, end.offset);
        }
    }

    void unlist(End end) {
        home.busiestHubs().remove(end.age(), Integer.MAX_VALUE);
    }

    private boolean areTooMany(long partners) {
        return home.policy().autoRepair() && partners > home.policy().maxProfileSize();
    }

    /** One person gathers cookies for years, and a block would shatter them. */
    private boolean mayBeOnePersons(End end, long partners) {
        if (end.kind != Kind.EMAIL && end.profile().count(Kind.LOGIN) == 0) {
            return false;
        }
        long excess = partners - home.policy().maxProfileSize();
        boolean isDue = (excess - 1) % (1 + end.profile().edges().degree(end.member) / MARKS_READ_PER_PARTNER) == 0;
        long millisNeeded = partners * TimeUnit.DAYS.toMillis(1) / PARTNERS_A_DAY_MAX;
        // The span leaves out the oldest tenth, and each day's partners may come at once.
        return !isDue || (isSeventh() ? millisNeeded / 100 * SPAN_PERCENT : millisNeeded) <= millisOfPartners(end);
    }

    private boolean isSeventh() {
        return home.edition().isAtLeast(Edition.SEVENTH);
    }

    /** The oldest tenth is left out, so that a few wrong clocks cannot make a placeholder look slow. */
    private static long millisOfPartners(End end) {
        Edges edges = end.profile().edges();
        Neighbours neighbours = edges.neighbours();
        long[] marks = IntStream.range(0, neighbours.degree(end.member))
                .mapToLong(i -> edges.mark(neighbours.edge(end.member, i)))
                .filter(Marks::isDate)
                .sorted()
                .toArray();
        long seen = end.profile().seen(end.member)
                - (History.is(end.history(), History.SEEN_UNSURE) ? Event.UNSURE_AHEAD_MILLIS_MAX : 0);
        return seen - Math.min(seen, end.partners().arrivals().startWith(marks));
    }
}
