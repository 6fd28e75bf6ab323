package io.idgraph.graph.rules;

import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Limits;
import io.idgraph.graph.policy.Party;
import io.idgraph.graph.policy.Strength;
import io.idgraph.graph.policy.WeakJoins;
import io.idgraph.graph.profile.History;
import io.idgraph.graph.profile.LinkFlags;
import io.idgraph.graph.profile.Member;
import io.idgraph.graph.profile.Tally;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.graph.state.Claim;
import org.jspecify.annotations.Nullable;

/**
 * Judges one pair, of which neither end is blocked, against its two profiles as they stand. It changes nothing.
 *
 * @param first the end that comes first in an event
 * @param apart whether the ends are in two profiles
 */
public record MergeCheck(Limits limits, Claim claim, Party first, Party second, boolean apart, Authority authority) {

    /** Who asks, as far as that lifts any rule. */
    public enum Authority {
        NONE,
        /** It retries pairs in the order in which they came, which it has from the log. */
        REVERT,
        /** A revert says that no other held pair came before this one in its login's profile. */
        FREED,
        RELEASE
    }

    /** Why the pair must be held, or null. */
    public @Nullable HoldReason reasonToHold() {
        if (first.isAlias() || second.isAlias()) {
            return apart ? reasonToHoldAlias() : null;
        }
        HoldReason cap =
                apart ? limits.capBetween(first.profile(), second.profile()) : limits.reasonWithin(first.profile());
        if (cap != null || authority == Authority.RELEASE || returnsAsItWas()) {
            return cap;
        }
        if (!apart) {
            return isContested() && isInsideIntroduction() ? HoldReason.SHARED : null;
        }
        if (limits.passTypeLimit(first.profile(), second.profile())) {
            return HoldReason.TYPE_LIMIT;
        }
        if (isShared() && !introduces()) {
            return HoldReason.SHARED;
        }
        if (!limits.confirmsEmails()) {
            return null;
        }
        boolean needsConfirming = !claim.is(LinkFlags.CONFIRMED | Claim.CUT);
        if (needsConfirming
                && (mayBeAGift()
                        || (isSeventh() && Places.passesAClaim(claim, first, second, authority == Authority.REVERT)))) {
            return HoldReason.UNCONFIRMED;
        }
        return claim.is(Claim.CUT | Claim.DEFERRED) ? reasonAfterBlock(needsConfirming) : null;
    }

    private @Nullable HoldReason reasonToHoldAlias() {
        Party alias = first.isAlias() ? first : second;
        Party anchor = first.isAlias() ? second : first;
        return isSeventh() && Places.isKeptFrom(alias, anchor)
                ? HoldReason.ALIAS_TAKEN
                : limits.capOnAlias(alias.profile(), anchor.profile());
    }

    /** A pair that only waits for its turn is not. */
    private boolean mayBeAGift() {
        return claim.is(LinkFlags.DOUBTED) || bringsASecond();
    }

    /** Whether the pair, once held for this reason, needs confirming even if a customer's first email or phone leaves. */
    boolean leavesInDoubt(HoldReason reason) {
        return claim.is(LinkFlags.DOUBTED)
                || (reason == HoldReason.UNCONFIRMED
                        && limits.edition().isAtLeast(Edition.FIFTH)
                        && first.profile().count(Kind.LOGIN) + second.profile().count(Kind.LOGIN) > 0
                        && bringsASecond());
    }

    /** The flags of {@link History} that the login at one end, or else the email, gets if the pair is held for this reason. */
    long contactsHeldFrom(Party own, Party other, HoldReason reason) {
        if (!limits.edition().isAtLeast(Edition.FIFTH)) {
            return 0;
        }
        if (own.kind() == Kind.LOGIN && lostItsEmail(reason)) {
            return History.LOST_EMAIL;
        }
        if (reason != HoldReason.UNCONFIRMED || !bringsASecond()) {
            return 0;
        }
        if (!has(own, Kind.LOGIN)) {
            return has(other, Kind.LOGIN) && gainsItsFirst(Kind.EMAIL, other, own) ? History.HELD_EMAIL : 0;
        }
        return (has(other, Kind.EMAIL) ? History.HELD_EMAIL : 0)
                | (has(other, Kind.PHONE) && has(own, Kind.PHONE) ? History.HELD_PHONE : 0);
    }

    /** Whether the other end, once held for this reason, is a phone that may be her own, and must not go to a giver. */
    boolean keepsAFirstPhoneOut(Party own, Party other, HoldReason reason) {
        return reason == HoldReason.UNCONFIRMED
                && limits.edition().isAtLeast(Edition.SIXTH)
                && givesALoginItsFirstPhone(own, other)
                && mayBeAGift();
    }

    /** Whether it is cut, and neither end's profile has since gained anything but uncut browsers. */
    boolean isIntact() {
        return claim.cutAt() != 0 && isIntactAt(first) && isIntactAt(second);
    }

    boolean returnsAsItWas() {
        return isIntact() && !(claim.is(LinkFlags.PROVISIONAL) && isContested());
    }

    /** Whether both profiles have something better than this pair to tell who they are. */
    boolean isShared() {
        Strength level = level();
        if (!apart || level == Strength.STRONG) {
            return false;
        }
        Tally a = first.profile();
        Tally b = second.profile();
        if (limits.weakJoins() == WeakJoins.ANY) {
            return limits.bothBring(a, b, Kind.LOGIN) || limits.bothBring(a, b, Kind.EMAIL);
        }
        // The second is most often a new browser, which settles it.
        return bringsMoreThan(level, b, a) && bringsMoreThan(level, a, b);
    }

    /** Whether it is a weak pair within a profile that only an introduction holds together. */
    boolean isInsideIntroduction() {
        Tally profile = first.profile();
        return !apart
                && profile.count(Kind.LOGIN) > 0
                && profile.count(Kind.EMAIL) > 0
                && isStillIntroduced(first.person())
                && level() != Strength.STRONG;
    }

    /** The same if the login or the email is away, as during its block. */
    boolean isInsideHalfAnIntroduction() {
        return !apart
                && limits.edition().isAtLeast(Edition.FIFTH)
                && first.profile().count(Kind.LOGIN) + first.profile().count(Kind.EMAIL) == 1
                && first.person().is(History.INTRODUCED)
                && level() != Strength.STRONG
                && !isContested();
    }

    private boolean isStillIntroduced(Member login) {
        return login.is(History.INTRODUCED)
                && !(login.is(Member.MATCH_HAS_LEFT) && limits.edition().isAtLeast(Edition.FIFTH));
    }

    /** Held and retracted pairs count, so nothing clears the way for a stranger. */
    private boolean introduces() {
        Tally a = first.profile();
        Tally b = second.profile();
        if (limits.weakJoins() != WeakJoins.FIRST
                || !first.kind().isPerson()
                || !(areLoginAndEmail(a, b) || areLoginAndEmail(b, a))) {
            return false;
        }
        Member through = second.member();
        return !through.is(History.CONTESTED)
                && Kind.PERSONAL.stream().allMatch(kind -> through.everPaired(kind) <= 1)
                && isFreeFor(first.person(), second.person())
                && isFreeFor(second.person(), first.person());
    }

    private static boolean areLoginAndEmail(Tally login, Tally email) {
        return login.count(Kind.LOGIN) == 1
                && login.count(Kind.EMAIL) == 0
                && email.count(Kind.EMAIL) == 1
                && email.count(Kind.LOGIN) == 0;
    }

    private static boolean isFreeFor(Member person, Member other) {
        return person.everPaired(Kind.LOGIN) + person.everPaired(Kind.EMAIL) == 0
                && (!History.hasMatch(person.history()) || person.isMatchedWith(other));
    }

    private boolean bringsMoreThan(Strength level, Tally profile, Tally other) {
        return limits.highestLevel(profile, !limits.hasOnlyEmailsOf(profile, other))
                .isAbove(level);
    }

    private boolean bringsASecond() {
        if (!limits.edition().isAtLeast(Edition.FIFTH)) {
            return isASecond(first) || isASecond(second);
        }
        if (authority == Authority.FREED) {
            return bothHaveAContact() || hasNamedAnother(first, second);
        }
        return bothHaveAContact()
                || wouldPassAHeldClaim(first, second)
                || wouldPassAHeldClaim(second, first)
                || (limits.edition().isAtLeast(Edition.SIXTH)
                        && (hasNamedAnother(first, second) || hasNamedAnother(second, first) || takesAHeldPhone()))
                || (isSeventh()
                        && authority != Authority.REVERT
                        && (hasHadAnotherEmail(first, second) || hasHadAnotherEmail(second, first)));
    }

    /** Whether this end's login would gain an email or a phone in the place of one that is blocked, held or gone. */
    private static boolean hasNamedAnother(Party own, Party other) {
        if (!has(own, Kind.LOGIN)) {
            return false;
        }
        boolean isDirect = own.kind() == Kind.LOGIN;
        if (gainsItsFirst(Kind.EMAIL, own, other)
                && own.person().everPaired(Kind.EMAIL) > (isDirect && other.kind() == Kind.EMAIL ? 1 : 0)
                && !trustsAsMatch(own, other)) {
            return true;
        }
        if (!gainsItsFirst(Kind.PHONE, own, other) || regainsIntroduced(own, other)) {
            return false;
        }
        // She may have named the very phone that her email or card brings, and seen it held as shared.
        boolean mayBeThis =
                other.kind() == Kind.PHONE ? isDirect : other.phone().isMatchedWith(own.person());
        return own.person().everPaired(Kind.PHONE) > (mayBeThis ? 1 : 0);
    }

    /** Her first counts though she never named it, as when it came with a card. A revert may just have held that. */
    private static boolean hasHadAnotherEmail(Party own, Party other) {
        if (!has(own, Kind.LOGIN) || !gainsItsFirst(Kind.EMAIL, own, other)) {
            return false;
        }
        Member login = own.person();
        return History.hasMatch(login.history())
                && !login.is(History.DISTRUSTS_MATCH)
                && !login.isMatchedWith(other.person());
    }

    /** The sixth edition looked only at the second end, where a phone is not if the other end is a card. */
    private boolean takesAHeldPhone() {
        return isSeventh()
                ? takesAHeldPhone(first, second) || takesAHeldPhone(second, first)
                : givesALoginItsFirstPhone(first, second) && second.member().is(History.HELD_PHONE);
    }

    private static boolean takesAHeldPhone(Party own, Party other) {
        return has(own, Kind.LOGIN)
                && !has(other, Kind.LOGIN)
                && gainsItsFirst(Kind.PHONE, own, other)
                && other.phone().is(History.HELD_PHONE);
    }

    private static boolean givesALoginItsFirstPhone(Party own, Party other) {
        return other.kind() == Kind.PHONE && has(own, Kind.LOGIN) && !has(own, Kind.PHONE);
    }

    /** Whether it is a login's pair with an email that somebody else had first. */
    private boolean lostItsEmail(@Nullable HoldReason reason) {
        return (reason == HoldReason.TYPE_LIMIT || reason == HoldReason.SHARED)
                && first.kind() == Kind.LOGIN
                && second.kind() == Kind.EMAIL;
    }

    /** Otherwise a gift's recipient or giver would take the place of a right pair while that is held. */
    private boolean wouldPassAHeldClaim(Party own, Party other) {
        long waits = History.HELD_EMAIL | History.INTRODUCED;
        if (!has(own, Kind.LOGIN)) {
            return has(own, Kind.EMAIL) && has(other, Kind.LOGIN) && waitsForAnother(own, other, waits);
        }
        long emails = waits | (lostItsEmail(claim.reason()) ? 0 : History.LOST_EMAIL);
        return (gainsItsFirst(Kind.EMAIL, own, other) && waitsForAnother(own, other, emails))
                || (gainsItsFirst(Kind.PHONE, own, other)
                        && own.person().is(History.HELD_PHONE)
                        && !regainsIntroduced(own, other)
                        && !(isSeventh() && regainsHerPhone(own, other)));
    }

    private static boolean regainsHerPhone(Party own, Party other) {
        Member phone = other.phone();
        return phone.is(History.WAS_WITH_MATCH) && phone.isMatchedWith(own.person());
    }

    /** Her first phone may have left with that email, when the held one parted them. */
    private static boolean regainsIntroduced(Party own, Party other) {
        return own.person().is(History.INTRODUCED) && !waitsForAnother(own, other, History.INTRODUCED);
    }

    private static boolean waitsForAnother(Party own, Party other, long anyOfFlags) {
        return own.person().is(anyOfFlags) && !trustsAsMatch(own, other);
    }

    private static boolean trustsAsMatch(Party own, Party other) {
        Member person = own.person();
        return !person.is(History.DISTRUSTS_MATCH) && person.isMatchedWith(other.person());
    }

    private static boolean gainsItsFirst(Kind kind, Party end, Party other) {
        return has(other, kind) && !has(end, kind);
    }

    private static boolean has(Party end, Kind kind) {
        return end.profile().count(kind) > 0;
    }

    private boolean bothHaveAContact() {
        return limits.bothBring(first.profile(), second.profile(), Kind.EMAIL)
                || limits.bothBring(first.profile(), second.profile(), Kind.PHONE);
    }

    private boolean isASecond(Party end) {
        return end.kind().isContact() && limits.bothBring(first.profile(), second.profile(), end.kind());
    }

    /** While a block kept the two profiles apart, one could gain an email or a phone that would have been a second. */
    private @Nullable HoldReason reasonAfterBlock(boolean needsConfirming) {
        boolean hasASecond = bothHaveAContact();
        if (second.kind().isContact()) {
            return hasASecond && needsConfirming ? HoldReason.UNCONFIRMED : null;
        }
        // Her own email may be yet to return. And confirming a card would not vouch for what the card has gained.
        return hasASecond || (first.member().hasCutEmail() && second.profile().count(Kind.EMAIL) > 0)
                ? HoldReason.SHARED
                : null;
    }

    private boolean isIntactAt(Party end) {
        long since = end.member().intactSince();
        return since != 0 && claim.cutAt() >= since;
    }

    private boolean isContested() {
        return first.member().is(History.CONTESTED) || second.member().is(History.CONTESTED);
    }

    private boolean isSeventh() {
        return limits.edition().isAtLeast(Edition.SEVENTH);
    }

    private Strength level() {
        return first.level(limits).orLower(second.level(limits));
    }
}
