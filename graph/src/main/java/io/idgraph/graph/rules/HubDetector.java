package io.idgraph.graph.rules;

import io.idgraph.graph.draft.Decision;
import io.idgraph.graph.draft.End;
import io.idgraph.graph.draft.ProfileStore;
import io.idgraph.graph.draft.Work;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Strength;
import io.idgraph.graph.profile.History;
import io.idgraph.graph.profile.LinkFlags;
import io.idgraph.graph.profile.Neighbours;
import io.idgraph.graph.profile.Partners;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.Seniors;
import io.idgraph.graph.state.Claim;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.RepairTask;
import java.util.ArrayList;
import java.util.List;

/** Counts each identifier's partners, and tells automatic repair of hubs and of contested introductions. */
final class HubDetector {
    /** This many logins, emails or phones make a hub. */
    private static final int PEOPLE_PER_HUB = 20;

    private final Home home;
    private final ProfileStore profiles;
    private final Work work;
    private final PartnerRate partnerRate;
    /** The event's ends that are to be looked at when it is done. */
    private final List<End> noted = new ArrayList<>(0);

    HubDetector(Decision decision) {
        home = decision.home();
        profiles = decision.profiles();
        work = decision.work();
        partnerRate = new PartnerRate(home);
    }

    /** Call before a new claim is tried. A pair counts only the first time that it stands. */
    void countPartners(End a, End b, boolean isFirst, Claim claim) {
        if (a.isAlias() || b.isAlias()) {
            return;
        }
        boolean doubted = mayBeAGifts(claim);
        count(a, b.kind, isFirst, doubted);
        count(b, a.kind, isFirst, doubted);
        // A login only counts its phones, so the phone remembers who named it.
        if (isFirst && isLoginAndPhone(a, b)) {
            b.profile().setHistory(b.member, History.withMatch(b.history(), a.age()));
        }
    }

    /** Call after a standing pair has been reverted. A contest is not taken back. */
    void uncountPartners(End a, End b) {
        uncount(a, b.kind);
        uncount(b, a.kind);
        if (isLoginAndPhone(a, b)) {
            b.profile().setHistory(b.member, History.withoutMatch(b.history(), a.age()));
        }
    }

    /**
     * Call before a pair expires. Its phone counts anew if it returns, and would in time make a hub of its only owner. The
     * rules still need to know who has met more than one.
     */
    void noteExpiry(End staying, End leaving) {
        if (leaving.kind == Kind.PHONE && isSeventh() && History.everPaired(staying.history(), Kind.PHONE) > 2) {
            profiles.willChange(staying.draft());
            staying.profile().setHistory(staying.member, History.withoutPartner(staying.history(), Kind.PHONE));
        }
    }

    private boolean isLoginAndPhone(End a, End b) {
        return a.kind == Kind.LOGIN && b.kind == Kind.PHONE && home.edition().isAtLeast(Edition.SIXTH);
    }

    /** Call after a pair has been linked or held for the first time ever. */
    void noteFirstTry(End a, End b, boolean wasApart, boolean heldAsShared) {
        partnerRate.noteNewPartner(a, b);
        partnerRate.noteNewPartner(b, a);
        if (wasApart && !a.isAlias() && !b.isAlias()) {
            noteType(a, heldAsShared);
            noteType(b, heldAsShared);
        }
    }

    /** Call before a held pair is tried again. Earlier editions let one pass as a gift's. */
    void noteNewTry(End a, End b) {
        if (isFifth()) {
            contestIfOverlooked(a, b.kind);
            contestIfOverlooked(b, a.kind);
        }
    }

    void flagPersonBeside(End end, long flags) {
        if (flags != 0) {
            Profile profile = end.profile();
            int person =
                    profile.seniors().oldest(profile.count(Kind.LOGIN) > 0 ? Seniors.Role.LOGIN : Seniors.Role.EMAIL);
            flag(end, person, flags);
        }
    }

    /** Flags a member of this end's profile. */
    void flag(End end, int member, long flags) {
        profiles.willChange(end.draft());
        end.profile().setHistory(member, end.profile().history(member) | flags);
    }

    void noteConfirmation(End a, End b) {
        if (!a.isAlias() && !b.isAlias()) {
            note(a);
            note(b);
        }
    }

    /** Must come before the profiles are saved. */
    void finishEvent() {
        for (int i = 0; i < noted.size(); i++) {
            End end = noted.get(i);
            if (History.is(end.history(), History.CROWDED)) {
                judgeCrowds(end);
            }
            if (end.profile().needsParting(end.member)) {
                home.repairs().parts().add(new RepairTask(RepairTask.Cause.CONTEST, end.identifier(), home.position()));
            }
        }
        noted.clear();
    }

    private void count(End end, Kind partner, boolean isFirst, boolean doubted) {
        long history = end.history();
        if (partner.isPersonal()) {
            history = History.withPartners(history, partner, isFirst ? 1 : 0);
            history |= isContested(end, history, partner, doubted) ? History.CONTESTED : 0;
        }
        int most = Math.max(
                History.everPaired(history, Kind.LOGIN),
                Math.max(History.everPaired(history, Kind.EMAIL), History.everPaired(history, Kind.PHONE)));
        history |= most >= PEOPLE_PER_HUB ? History.CROWDED : 0;
        profiles.willChange(end.draft());
        end.profile().setHistory(end.member, history);
        note(end);
    }

    private void uncount(End end, Kind partner) {
        partnerRate.recount(end, 0);
        if (partner.isPersonal()) {
            profiles.willChange(end.draft());
            end.profile().setHistory(end.member, History.withoutPartner(end.history(), partner));
        }
    }

    /** An erasure takes an identifier's history, so one that comes back may have been anybody's. */
    private boolean isContested(End end, long history, Kind partner, boolean doubted) {
        boolean metTwo = History.everPaired(history, partner) > 1 && !doubted;
        return (metTwo || (isFifth() && hasLostHistory(end))) && home.limits().isWeak(end.array, end.offset);
    }

    private boolean hasLostHistory(End end) {
        return home.erasures().floorOf(end.array, end.offset) != null || new UsedBeforeExpiry(home).includes(end);
    }

    /** Such a pair contests from the fifth edition: its email or phone may be hers, and the introduced email a guest's. */
    private boolean mayBeAGifts(Claim claim) {
        return claim.is(LinkFlags.DOUBTED) && !isFifth();
    }

    private void contestIfOverlooked(End end, Kind partner) {
        if (partner.isPersonal()
                && !History.is(end.history(), History.CONTESTED)
                && isContested(end, end.history(), partner, false)) {
            count(end, partner, false, false);
        }
    }

    private boolean isFifth() {
        return home.edition().isAtLeast(Edition.FIFTH);
    }

    private boolean isSeventh() {
        return home.edition().isAtLeast(Edition.SEVENTH);
    }

    private void note(End end) {
        if (History.is(end.history(), History.CROWDED | History.CONTESTED)
                && home.policy().autoRepair()
                && !noted.contains(end)) {
            noted.add(end);
        }
    }

    private void noteType(End end, boolean heldAsShared) {
        if (end.kind == Kind.PHONE) {
            home.sharedRates().note(Kind.PHONE.type(), heldAsShared);
        } else if (end.kind == Kind.OTHER && end.level(home.limits()) != Strength.BROWSER) {
            home.sharedRates().note(PackedIdentifier.type(end.array, end.offset), heldAsShared);
        }
    }

    /** Her own confirmation may come just after the pair that made her a suspect. */
    private void judgeCrowds(End end) {
        Identifier identifier = end.identifier();
        if (!home.blocklist().mayBeBlocked(identifier)) {
            return;
        }
        boolean countsPhones = home.policy().limits().getOrDefault(Kind.PHONE.type(), PEOPLE_PER_HUB) < PEOPLE_PER_HUB;
        if (isHubOf(end, Kind.LOGIN) || isHubOf(end, Kind.EMAIL) || (countsPhones && isHubOf(end, Kind.PHONE))) {
            home.blocklist().suspect(identifier);
        } else if (PartnerRate.partnersOf(end) <= home.policy().maxProfileSize()) {
            home.blocklist().acquit(identifier);
        }
    }

    private boolean isHubOf(End end, Kind crowd) {
        return History.everPaired(end.history(), crowd) >= PEOPLE_PER_HUB && !isSpared(end, crowd);
    }

    /** A person confirms her own and no other. A till's customers confirm none, or many. */
    private boolean isSpared(End end, Kind crowd) {
        if (crowd == Kind.LOGIN && home.limits().isWeak(end.array, end.offset)) {
            return false;
        }
        if (isSeventh()
                && !end.kind.isPerson()
                && crowd != Kind.LOGIN
                && end.profile().count(Kind.LOGIN) == 0) {
            return false; // It is no customer's, but a kiosk at which one guest has confirmed hers.
        }
        Confirmed ofCrowd = confirmedPartners(end, crowd);
        boolean mayItselfBeHers = isFifth() && end.kind == crowd && ofCrowd == Confirmed.NONE;
        return (mayItselfBeHers ? confirmedPartners(end, Kind.LOGIN) : ofCrowd) == Confirmed.ONLY_HERS;
    }

    private Confirmed confirmedPartners(End end, Kind crowd) {
        if (end.partners().get(Partners.Count.confirmed(crowd)) > 0) {
            return Confirmed.OTHERS;
        }
        Profile profile = end.profile();
        Neighbours neighbours = profile.edges().neighbours();
        int confirmed = 0;
        boolean doubted = false;
        int i = 0;
        for (int left = profile.count(crowd) - (end.kind == crowd ? 1 : 0);
                left > 0 && confirmed < 2 && i < neighbours.degree(end.member);
                i++) {
            if (profile.members().countsAs(neighbours.neighbour(end.member, i)) == crowd) {
                left--;
                int flags = profile.edges().flags(neighbours.edge(end.member, i));
                if ((flags & LinkFlags.CONFIRMED) != 0) {
                    confirmed++;
                    doubted = (flags & LinkFlags.DOUBTED) != 0;
                }
            }
        }
        work.addEdgesSeen(i);
        if (confirmed == 0) {
            return Confirmed.NONE;
        }
        return confirmed == 1 && !doubted ? Confirmed.ONLY_HERS : Confirmed.OTHERS;
    }

    private enum Confirmed {
        NONE,
        ONLY_HERS,
        OTHERS
    }
}
