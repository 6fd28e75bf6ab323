package io.idgraph.graph.compat;

import io.idgraph.graph.draft.End;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.profile.Arrivals;
import io.idgraph.graph.profile.Edges;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.profile.Neighbours;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.UnlinkedPairs;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.TopList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/** Notices identifiers that have been paired with so many others that they cannot belong to one person. */
final class HubWatch {
    /** This many logins, or this many emails, make a hub. */
    static final int KNOWN_PEOPLE_PER_HUB = 20;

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
        UnlinkedPairs unlinked = profile.holds().formerOf(end.member);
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
        return isDue(end, excess - 1) && cameTooFast(end, partners);
    }

    /** Whether to read the end's neighbours at this step of a count that rises by one. */
    private static boolean isDue(End end, long count) {
        return count % (1 + end.profile().edges().degree(end.member) / MARKS_READ_PER_PARTNER) == 0;
    }

    private boolean cameTooFast(End end, long partners) {
        return partners * TimeUnit.DAYS.toMillis(1) / PARTNERS_A_DAY_MAX > millisOfPartners(end);
    }

    private long millisOfPartners(End end) {
        long seen = end.profile().seen(end.member);
        long start = home.edition() == Edition.THIRD ? startOfPartners(end) : startInSecondEdition(end);
        return seen - Math.min(seen, start);
    }

    /**
     * About when the partners began to come. The oldest tenth is left out, so that a few wrong clocks cannot make a
     * placeholder look slow.
     */
    private static long startOfPartners(End end) {
        UnlinkedPairs unlinked = end.profile().holds().formerOf(end.member);
        return (unlinked == null ? Arrivals.NONE : unlinked.arrivals()).startWith(linkedMarks(end, Marks::isDate));
    }

    private static long startInSecondEdition(End end) {
        long[] marks = linkedMarks(end, mark -> mark > 0);
        long start = marks.length == 0 ? Long.MAX_VALUE : marks[marks.length / 10];
        UnlinkedPairs unlinked = end.profile().holds().formerOf(end.member);
        boolean mostAreUnlinked = unlinked != null && unlinked.partners() > marks.length && unlinked.earliestMark() > 0;
        return unlinked != null && mostAreUnlinked ? Math.min(start, unlinked.earliestMark()) : start;
    }

    private static long[] linkedMarks(End end, LongPredicate counts) {
        Edges edges = end.profile().edges();
        Neighbours neighbours = edges.neighbours();
        return IntStream.range(0, neighbours.degree(end.member))
                .mapToLong(i -> edges.mark(neighbours.edge(end.member, i)))
                .filter(counts)
                .sorted()
                .toArray();
    }

    /**
     * Emails in doubt count too: a customer's friends look like a till's customers, and a wrong merge is worse than a
     * split. Reads the end's neighbours at most 20 times for each kind, since after that it is a suspect.
     */
    private boolean knowsTooManyPeople(End end, Kind kind) {
        if (kind != Kind.LOGIN && kind != Kind.EMAIL) {
            return false;
        }
        Profile profile = end.profile();
        UnlinkedPairs unlinked = profile.holds().formerOf(end.member);
        long people = unlinked == null ? 0 : unlinkedPeople(unlinked, kind);
        if (people + home.edition().count(profile, kind) < KNOWN_PEOPLE_PER_HUB) {
            return false;
        }
        Neighbours neighbours = profile.edges().neighbours();
        for (int i = 0; i < neighbours.degree(end.member); i++) {
            people += home.edition().kindOf(profile, neighbours.neighbour(end.member, i)) == kind ? 1 : 0;
        }
        return people >= KNOWN_PEOPLE_PER_HUB;
    }

    /** The first edition did not count hashes as emails, but it listed those that it held. */
    private long unlinkedPeople(UnlinkedPairs unlinked, Kind kind) {
        boolean mayLackHashes = kind == Kind.EMAIL
                && home.edition() == Edition.THIRD
                && home.policy().editionSince() != 0;
        List<Identifier> held = mayLackHashes ? unlinked.heldPartners() : null;
        long listed = held == null
                ? 0
                : held.stream().filter(partner -> partner.countsAs() == kind).count();
        return Math.max(listed, unlinked.partners(kind));
    }
}
