package io.idgraph.graph.rules;

import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.profile.Edges;
import io.idgraph.graph.profile.Neighbours;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.UnlinkedPairs;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.TopList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Notices identifiers that have been paired with so many others that they cannot belong to one person. */
final class HubWatch {
    /** This many logins, or this many emails, make a hub. */
    private static final int KNOWN_PEOPLE_PER_HUB = 20;

    /** A placeholder meets more new partners a day than this, on average. One person does not. */
    private static final int PARTNERS_A_DAY_MAX = 10;

    /** A hub's rate is judged at each new partner while that reads at most this many marks, and less often after. */
    private static final int MARKS_READ_PER_PARTNER = 1024;

    private final Home home;

    HubWatch(Home home) {
        this.home = home;
    }

    /** Call once a pair has been linked or held for the first time ever, for each of its ends. */
    void noteNewPartner(End end, Kind partnerKind) {
        Profile profile = end.profile();
        UnlinkedPairs unlinked = profile.holds().of(end.member);
        long unlinkedPartners = unlinked == null ? 0 : unlinked.partners();
        long atMost = profile.size() - 1 + unlinkedPartners;
        if (!home.busiestHubs().admits(atMost) && !mayBeHub(atMost)) {
            return;
        }
        long partners = profile.edges().degree(end.member) + unlinkedPartners;
        if (home.busiestHubs().admits(partners)) {
            home.busiestHubs().put(new TopList.Entry(profile.age(end.member), partners, end.identifier()));
        }
        if (mayBeHub(partners)
                && home.blocklist().maySuspect(end.identifier())
                && (hasTooManyPartners(end, partners) || knowsTooManyPeople(end, partnerKind))) {
            home.blocklist().suspect(end.identifier());
        }
    }

    /** Call when a member has lost a partner for good. */
    void recount(Profile profile, int member) {
        TopList hubs = home.busiestHubs();
        if (hubs.contains(profile.age(member))) {
            UnlinkedPairs unlinked = profile.holds().of(member);
            long partners = profile.edges().degree(member) + (unlinked == null ? 0 : unlinked.partners());
            hubs.remove(profile.age(member));
            if (hubs.admits(partners)) {
                hubs.put(new TopList.Entry(
                        profile.age(member), partners, profile.members().get(member)));
            }
        }
    }

    private boolean mayBeHub(long partners) {
        Policy policy = home.policy();
        return policy.autoRepair() && (partners >= KNOWN_PEOPLE_PER_HUB || partners > policy.maxProfileSize());
    }

    /** One person gathers cookies for years, and a block would shatter them. */
    private boolean hasTooManyPartners(End end, long partners) {
        long excess = partners - home.policy().maxProfileSize();
        boolean isPersonal = end.kind == Kind.EMAIL || end.profile().count(Kind.LOGIN) > 0;
        if (excess <= 0 || !isPersonal || home.edition() == Edition.FIRST) {
            return excess > 0;
        }
        int degree = end.profile().edges().degree(end.member);
        if ((excess - 1) % (1 + degree / MARKS_READ_PER_PARTNER) != 0) {
            return false;
        }
        long seen = end.profile().seen(end.member);
        return partners * TimeUnit.DAYS.toMillis(1) / PARTNERS_A_DAY_MAX > seen - Math.min(seen, startOfPartners(end));
    }

    /**
     * About when the partners began to come. The oldest tenth of the linked ones is left out, so that a few wrong clocks
     * cannot make a placeholder look slow, and so is the time 0 of links that had none.
     */
    private static long startOfPartners(End end) {
        Edges edges = end.profile().edges();
        Neighbours neighbours = edges.neighbours();
        long[] marks = IntStream.range(0, neighbours.degree(end.member))
                .mapToLong(i -> edges.mark(neighbours.edge(end.member, i)))
                .filter(mark -> mark > 0)
                .sorted()
                .toArray();
        long start = marks.length == 0 ? Long.MAX_VALUE : marks[marks.length / 10];
        UnlinkedPairs unlinked = end.profile().holds().of(end.member);
        boolean mostAreUnlinked = unlinked != null && unlinked.partners() > marks.length && unlinked.earliestMark() > 0;
        return unlinked != null && mostAreUnlinked ? Math.min(start, unlinked.earliestMark()) : start;
    }

    /** Reads the end's neighbours at most 20 times for each kind, since after that it is a suspect. */
    private boolean knowsTooManyPeople(End end, Kind kind) {
        if (kind != Kind.LOGIN && kind != Kind.EMAIL) {
            return false;
        }
        Profile profile = end.profile();
        UnlinkedPairs unlinked = profile.holds().of(end.member);
        long people = unlinked == null ? 0 : unlinked.partners(kind);
        if (people + home.edition().count(profile, kind) < KNOWN_PEOPLE_PER_HUB) {
            return false;
        }
        Neighbours neighbours = profile.edges().neighbours();
        for (int i = 0; i < neighbours.degree(end.member); i++) {
            people += home.edition().kindOf(profile, neighbours.neighbour(end.member, i)) == kind ? 1 : 0;
        }
        return people >= KNOWN_PEOPLE_PER_HUB;
    }
}
