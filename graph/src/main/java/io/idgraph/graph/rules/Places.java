package io.idgraph.graph.rules;

import io.idgraph.graph.draft.End;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.policy.Limits;
import io.idgraph.graph.policy.Party;
import io.idgraph.graph.policy.Strength;
import io.idgraph.graph.profile.Edges;
import io.idgraph.graph.profile.FirstClaim;
import io.idgraph.graph.profile.History;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.LinkFlags;
import io.idgraph.graph.profile.Member;
import io.idgraph.graph.profile.Partners;
import io.idgraph.graph.profile.Seniors;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.graph.state.Claim;
import io.idgraph.graph.state.Home;
import org.jspecify.annotations.Nullable;

/**
 * Decides whose claim came first. Unconfirmed, an email or a phone goes only to the earliest claim that still stands, and an
 * alias waits for its anchor. A claim is a held pair, so it ends with that pair and with nothing else. Whoever had the value until a
 * block or a hold comes first, and then those who named it as their first, in the order of the log.
 *
 * <p>Editions before the seventh kept no places. A pair that they held came before all in line, and joins it when next tried.
 */
final class Places {
    private Places() {}

    /** Gives a pair that is being held its place at the end of the line, or leaves it the one that it has, or none. */
    static Claim inLine(End a, End b, Claim held, Home home) {
        if (held.is(Claim.KEPT) || !mayClaim(a, b)) {
            return held;
        }
        End claimant = claims(a, b) ? a : b;
        Kind contact = claims(a, b) ? b.kind : a.kind;
        boolean isHers = held.is(LinkFlags.CONFIRMED)
                || (!held.is(LinkFlags.DOUBTED) && claimant.profile().count(contact) == 0);
        // A card is no rival for an email, unless a login stands behind it.
        boolean isRival = contact == Kind.PHONE || claimant.profile().count(Kind.LOGIN) > 0;
        // A blocked placeholder names every customer's email.
        boolean isOneOfMany = held.claimant() == FirstClaim.NOBODY
                && held.reason() == HoldReason.BLOCKED
                && claimant.isBlockedIn(home);
        return held.claimedBy(
                isHers && isRival && !isOneOfMany ? FirstClaim.nameOf(claimant.age()) : FirstClaim.NOBODY);
    }

    /** Whose claims a block or a hold in this profile suspends. It must be asked before any pair is cut. */
    static long holderOf(End member) {
        long earlier = member.firstClaim().holder();
        return earlier > FirstClaim.NOBODY
                ? earlier
                : FirstClaim.nameOf(member.person().age());
    }

    /** The same for one of a blocked member's links. A partner that its login has named stays, and answers for itself. */
    static long holderOf(End blocked, End partner, long ofProfile) {
        int login = blocked.profile().seniors().oldest(Seniors.Role.LOGIN);
        boolean stays = login != IdentifierList.ABSENT
                && login != blocked.member
                && blocked.profile().edges().find(login, partner.member) != Edges.ABSENT;
        return stays ? FirstClaim.nameOf(partner.age()) : ofProfile;
    }

    /** For a link that a block or an operator's hold ends. A browser says too little about whose its other end is. */
    static Claim suspended(End a, End b, Claim held, long holder, Limits limits) {
        if (a.isAlias() || b.isAlias()) {
            return held.keptFor(FirstClaim.nameOf(a.isAlias() ? b.age() : a.age()));
        }
        boolean isOfBrowser = a.level(limits).orLower(b.level(limits)) == Strength.BROWSER;
        // An email or a phone counts even those, to tell them from the cuts of earlier editions.
        return held.claimedBy(isOfBrowser ? FirstClaim.NOBODY : holder)
                .with(Claim.KEPT, !isOfBrowser || a.kind.isContact() || b.kind.isContact());
    }

    /** Tells one end what has become of a pair's place. Each claim is null unless the pair was, or is, held. */
    static void count(End end, Partners.Editor partners, @Nullable Claim from, @Nullable Claim to) {
        if (from == null
                || to == null
                || from.claimant() != to.claimant()
                || from.is(Claim.KEPT) != to.is(Claim.KEPT)) {
            count(end, partners, from, -1);
            count(end, partners, to, 1);
        }
    }

    /**
     * Whether joining the two would give one of them an email or a phone out of turn.
     *
     * @param isInOrder whether the caller tries the held pairs in the order in which they came
     */
    static boolean passesAClaim(Claim claim, Party a, Party b, boolean isInOrder) {
        boolean skipsTheLine =
                isInOrder || (claim.isHeld() && mayClaim(a, b) && (claim.is(Claim.KEPT) || !claim.is(Claim.RECENT)));
        FirstClaim onA = a.firstClaim();
        FirstClaim onB = b.firstClaim();
        return takes(claim, a, onA, b, skipsTheLine ? onB.holder() : onB.best())
                || takes(claim, b, onB, a, skipsTheLine ? onA.holder() : onA.best());
    }

    /** Whether the alias, which is alone, waits for an anchor other than this one. */
    static boolean isKeptFrom(Party alias, Party anchor) {
        long holder = alias.firstClaim().holder();
        return holder != FirstClaim.NOBODY
                && holder != FirstClaim.nameOf(anchor.member().age());
    }

    private static boolean takes(Claim claim, Party taker, FirstClaim onTaker, Party claimed, long claimant) {
        if (onTaker.awaitsAPhone() && claimed.profile().count(Kind.PHONE) > 0) {
            return true;
        }
        if (claimant == FirstClaim.NOBODY || claimant == claim.claimant() || isOrHasMet(taker.person(), claimant)) {
            return false;
        }
        return taker.profile().count(Kind.LOGIN) > 0
                || (FirstClaim.isABarePhone(claimed.profile())
                        && FirstClaim.hasMoreThanAPhone(taker.profile())
                        && (claimant == FirstClaim.SEVERAL || claimant != onTaker.best()));
    }

    /** A guest's claim passes to the login that she signs up with, and a login's to her first email. */
    private static boolean isOrHasMet(Member person, long claimant) {
        return claimant != FirstClaim.SEVERAL
                && (FirstClaim.nameOf(person.age()) == claimant || History.isMatchOf(person.history(), claimant - 1));
    }

    private static void count(End end, Partners.Editor partners, @Nullable Claim held, int sign) {
        if (held == null || end.kind == Kind.LOGIN) {
            return;
        }
        long claimant = held.claimant() == FirstClaim.nameOf(end.age()) ? FirstClaim.NOBODY : held.claimant();
        if (claimant != FirstClaim.NOBODY || (held.is(Claim.KEPT) && end.kind.isContact())) {
            partners.countClaim(claimant, held.is(Claim.KEPT), sign);
        }
    }

    /** Whether a pair of these ends can have a place in line. */
    static boolean mayClaim(Party a, Party b) {
        return claims(a, b) || claims(b, a);
    }

    private static boolean claims(Party one, Party contact) {
        return contact.kind().isContact()
                && (one.kind() == Kind.LOGIN
                        || (one.kind() == Kind.EMAIL && contact.kind() == Kind.PHONE)
                        || one.isOfOwnType());
    }
}
