package io.idgraph.graph.rules;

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
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/** Notices identifiers that have been paired with so many others that they cannot belong to one person. */
final class HubWatch {
    /** This many logins, or this many emails, make a hub. */
    static final int KNOWN_PEOPLE_PER_HUB = 20;

    /** So many emails in doubt make a hub even without browsers, unless they came in one burst, as invitations do. */
    private static final int DOUBTED_EMAILS_PER_HUB = 100;

    private static final long BURST_MILLIS = TimeUnit.DAYS.toMillis(2);

    /** A placeholder meets more new partners a day than this, on average. One person does not. */
    private static final int PARTNERS_A_DAY_MAX = 10;

    /** A login that strangers share meets at least one of them a day, with an email and a browser. */
    private static final int PARTNERS_A_DAY_OF_A_SHARED_LOGIN = 2;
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
                && (hasTooManyPartners(end, partners) || knowsTooManyPeople(end, partnerKind, partners))) {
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
        return isDue(end, excess - 1) && cameFasterThan(PARTNERS_A_DAY_MAX, end, partners);
    }

    /** Whether to read the end's neighbours at this step of a count that rises by one. */
    private static boolean isDue(End end, long count) {
        return count % (1 + end.profile().edges().degree(end.member) / MARKS_READ_PER_PARTNER) == 0;
    }

    private boolean cameFasterThan(int aDay, End end, long partners) {
        return partners * TimeUnit.DAYS.toMillis(1) / aDay > millisOfPartners(end);
    }

    private long millisOfPartners(End end) {
        long seen = end.profile().seen(end.member);
        long start = home.edition() == Edition.CURRENT ? startOfPartners(end) : startInSecondEdition(end);
        return seen - Math.min(seen, start);
    }

    /**
     * About when the partners began to come. The oldest tenth is left out, so that a few wrong clocks cannot make a
     * placeholder look slow.
     */
    private static long startOfPartners(End end) {
        UnlinkedPairs unlinked = end.profile().holds().of(end.member);
        return (unlinked == null ? Arrivals.NONE : unlinked.arrivals()).startWith(linkedMarks(end, Marks::isDate));
    }

    private static long startInSecondEdition(End end) {
        long[] marks = linkedMarks(end, mark -> mark > 0);
        long start = marks.length == 0 ? Long.MAX_VALUE : marks[marks.length / 10];
        UnlinkedPairs unlinked = end.profile().holds().of(end.member);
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
     * Emails in doubt may be a customer's friends, who make no hub of her. They count only where they look like the
     * strangers who share a login, who come day after day, and either each bring a browser or are very many.
     */
    private boolean knowsTooManyPeople(End end, Kind kind, long partners) {
        if (kind != Kind.LOGIN && kind != Kind.EMAIL) {
            return false;
        }
        Profile profile = end.profile();
        UnlinkedPairs unlinked = profile.holds().of(end.member);
        long people = unlinked == null ? 0 : unlinked.partners(kind);
        boolean mayHaveFriends = kind == Kind.EMAIL && profile.count(Kind.LOGIN) > 0;
        long doubted = unlinked != null && mayHaveFriends ? unlinked.doubtedEmails() : 0;
        // Without any in doubt, the neighbours are read at most 20 times, since after that the end is a suspect.
        if (people + home.edition().count(profile, kind) < KNOWN_PEOPLE_PER_HUB
                || (doubted > 0 && !isDue(end, people))) {
            return false;
        }
        Neighbours neighbours = profile.edges().neighbours();
        for (int i = 0; i < neighbours.degree(end.member); i++) {
            people += home.edition().kindOf(profile, neighbours.neighbour(end.member, i)) == kind ? 1 : 0;
        }
        long certain = people - doubted;
        boolean lookLikeStrangers = certain + Math.min(doubted, partners - people) >= KNOWN_PEOPLE_PER_HUB
                || (doubted >= DOUBTED_EMAILS_PER_HUB && millisOfPartners(end) > BURST_MILLIS);
        return certain >= KNOWN_PEOPLE_PER_HUB
                || (lookLikeStrangers && cameFasterThan(PARTNERS_A_DAY_OF_A_SHARED_LOGIN, end, partners));
    }
}
