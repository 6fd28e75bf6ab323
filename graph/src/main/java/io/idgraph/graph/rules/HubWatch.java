package io.idgraph.graph.rules;

import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.profile.Neighbours;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.UnlinkedPairs;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.TopList;

/** Notices identifiers that have been paired with so many others that they cannot belong to one person. */
final class HubWatch {
    /** This many logins, or this many emails, make a hub. */
    private static final int KNOWN_PEOPLE_PER_HUB = 20;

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
                && (partners > home.policy().maxProfileSize() || knowsTooManyPeople(end, partnerKind))) {
            home.blocklist().suspect(end.identifier());
        }
    }

    private boolean mayBeHub(long partners) {
        Policy policy = home.policy();
        return policy.autoRepair() && (partners >= KNOWN_PEOPLE_PER_HUB || partners > policy.maxProfileSize());
    }

    /** Reads the end's neighbours at most 20 times for each kind, since after that it is a suspect. */
    private static boolean knowsTooManyPeople(End end, Kind kind) {
        if (kind != Kind.LOGIN && kind != Kind.EMAIL) {
            return false;
        }
        Profile profile = end.profile();
        UnlinkedPairs unlinked = profile.holds().of(end.member);
        long people = unlinked == null ? 0 : unlinked.partners(kind);
        if (people + profile.count(kind) < KNOWN_PEOPLE_PER_HUB) {
            return false;
        }
        Neighbours neighbours = profile.edges().neighbours();
        for (int i = 0; i < neighbours.degree(end.member); i++) {
            people += profile.members().kind(neighbours.neighbour(end.member, i)) == kind ? 1 : 0;
        }
        return people >= KNOWN_PEOPLE_PER_HUB;
    }
}
