package io.idgraph.testkit.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A pair that is linked or held. */
final class Claim {
    final Member first;
    final Member second;
    long mark;
    long markWhenHeld;

    /** Null while it is linked, and before its first try. */
    @Nullable
    HoldReason reason;

    boolean linked;
    boolean hasLinked;
    boolean confirmed;
    boolean doubted;

    /** By a block, and not linked since. */
    boolean cut;

    /** Held as blocked, whether cut or not, and not linked since. */
    boolean deferred;

    /** Cut, and its two profiles are still the ones that the block left. */
    boolean intact;

    /** It rests on an introduction. */
    boolean provisional;

    /** For whom it claims its ends while it is held, or the anchor of its alias. */
    @Nullable
    Member claimant;

    /** Its claimant, if it has one, had its ends until a block or a hold. */
    boolean kept;

    /** Of two claims that are not kept, the lower came first. */
    long turn;

    Claim(Member first, Member second, long mark) {
        this.first = first;
        this.second = second;
        this.mark = mark;
    }

    List<Member> ends() {
        return List.of(first, second);
    }

    Member otherThan(Member end) {
        return end.equals(first) ? second : first;
    }

    Pair shown() {
        return Pair.of(first.name, second.name);
    }

    void uncut() {
        cut = false;
        intact = false;
        provisional = false;
    }

    /** For a pair that a revert has unlinked. */
    void restoreIntroduction() {
        if (isOfMatches()) {
            ends().forEach(end -> end.introduced = true);
        }
    }

    boolean isOfMatches() {
        return second.equals(first.match) && first.equals(second.match);
    }

    boolean isLinked() {
        return linked;
    }

    boolean isHeld() {
        return reason != null;
    }

    /** Whether it is a login's pair with an email that somebody else had first. */
    boolean hasLostAnEmail() {
        return (reason == HoldReason.TYPE_LIMIT || reason == HoldReason.SHARED)
                && first.is("login")
                && second.is("email");
    }

    /** The end that may stand in line for the other: a login or a card for an email or a phone, or an email for a phone. */
    @Nullable
    Member claimingEnd() {
        if (second.isEmailOrPhone()) {
            return first.is("login") || (first.is("email") && second.is("phone")) ? first : null;
        }
        boolean isCard = !second.isBrowser() && Identifiers.rank(second.key) == Identifiers.OWN_TYPES;
        return first.isEmailOrPhone() && isCard ? second : null;
    }

    void keepFor(@Nullable Member person) {
        claimant = person;
        kept = person != null;
    }

    boolean givesALoginAsItsFirstPhone(Member end) {
        Profile other = otherThan(end).profile;
        return end.is("phone") && other.count("login") > 0 && other.count("phone") == 0;
    }

    boolean hasAlias() {
        return first.isAlias || second.isAlias;
    }

    boolean isApart() {
        return first.profile.id != second.profile.id;
    }

    boolean hasContestedEnd() {
        return first.contested || second.contested;
    }

    /** Whether it comes back as it was before the block. */
    boolean returns() {
        return intact && !(provisional && hasContestedEnd());
    }

    Strength level(Policy policy) {
        Strength one = first.level(policy);
        Strength other = second.level(policy);
        return one.isAbove(other) ? other : one;
    }
}
