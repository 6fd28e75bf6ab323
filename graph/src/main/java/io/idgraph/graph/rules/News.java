package io.idgraph.graph.rules;

import io.idgraph.graph.draft.Decision;
import io.idgraph.graph.draft.End;
import io.idgraph.graph.draft.IgnoredTimes;
import io.idgraph.graph.draft.Work;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.profile.LinkFlags;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.profile.Proof;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.graph.state.Claim;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.PairRecord;
import io.idgraph.graph.state.RecentLinks;
import org.jspecify.annotations.Nullable;

/**
 * Decides what in a link is news, so that a redelivery changes nothing. A <i>sighting</i> is news if it is newer than its
 * pair's mark. A <i>confirmation</i> is news if it is newer than whatever last retracted or unconfirmed the pair. Neither
 * is if the link is known by its ID. Floors and horizons come before this: see {@link Barring}.
 */
final class News {
    /** What a link is to a pair that is neither linked nor held. */
    enum Verdict {
        NOTHING,
        /** The pair stays retracted, and its mark rises. */
        MARK,
        SIGHTING
    }

    /** A standing pair with what a link has added. */
    record Update(Claim claim, boolean callsForATry) {}

    private final Home home;
    private final Claims claims;
    private final IgnoredTimes ignoredTimes;
    private final Work work;
    private boolean hasSearched;

    News(Decision decision, Claims claims) {
        this.claims = claims;
        home = decision.home();
        work = decision.work();
        ignoredTimes = new IgnoredTimes(home);
    }

    /** Whether the link is resent, and an expiry or an erasure may have taken what its first delivery made. */
    static boolean wouldBringBack(Home home, EventCursor link) {
        if (!home.mayRemove() || !link.hasId() || !home.edition().isAtLeast(Edition.SEVENTH)) {
            return false;
        }
        // The search is slow, and most links need none.
        for (int i = 0; i < link.identifierCount(); i++) {
            if (home.recentLinks().mayHaveOneBefore(home.horizons().of(link.array(), link.identifierOffset(i)))
                    || home.erasures().floorOf(link.array(), link.identifierOffset(i)) != null) {
                return home.recentLinks().isResent(link);
            }
        }
        return false;
    }

    void beginEvent() {
        hasSearched = false;
    }

    /** Whether the link may create this alias. No horizon keeps out one that has expired with its anchor. */
    boolean createsAlias(EventCursor link, End alias, @Nullable End anchor) {
        return (anchor == null
                        || link.ts() > claims.retraction(alias, anchor, null).mark())
                && !(isSeventh() && isResent(link));
    }

    /** Whether the pair has had a link at least as new as this one. */
    boolean hasSeen(EventCursor link, End a, End b) {
        Claim claim = claims.of(a, b);
        return link.ts() <= (claim == null ? claims.retraction(a, b, null).mark() : claim.mark());
    }

    Verdict ofNewPair(EventCursor link, End a, End b, PairRecord past) {
        if (link.ts() <= past.mark()) {
            return Verdict.NOTHING;
        }
        if (past.isStored() && (mayBeOlder(link, a, b) || isResent(link))) {
            return Verdict.MARK;
        }
        if (isSeventh() && (wasKeptOut(link, a) || wasKeptOut(link, b))) {
            return Verdict.NOTHING;
        }
        // A removal took the pair of its first delivery, or a change of policy has given an alias another anchor.
        boolean mayHaveStood = link.hasId()
                && (claims.hasFloor(a)
                        || claims.hasFloor(b)
                        || (isSeventh() && (a.isAlias() || b.isAlias() || wouldBringBack(home, link))));
        return mayHaveStood && isResent(link) ? Verdict.NOTHING : Verdict.SIGHTING;
    }

    /** For an alias's held pair whose ends have come to share a profile. */
    boolean isNewSighting(EventCursor link, Claim held) {
        return link.ts() > held.mark() && !(isSeventh() && isResent(link));
    }

    /** Null if the link adds nothing. */
    @Nullable
    Update ofStandingPair(EventCursor link, End a, End b, Claim before) {
        if (!isSeventh()) {
            return beforeTheSeventh(link, a, b, before);
        }
        Claim known = before.withoutGuessedConfirmation(home.limits());
        if (before.isHeld() && (ignoredTimes.include(link.ts(), a, b) || wasKeptOut(link, a) || wasKeptOut(link, b))) {
            return null;
        }
        if (!confirms(link, a, b, known)) {
            boolean counts = before.isHeld() ? isNewSighting(link, before) : link.ts() > before.mark();
            return counts ? new Update(known.with(link.ts(), known.flags()), true) : null;
        }
        Claim claim = known.with(link.ts(), LinkFlags.afterLink(known.flags(), 0, 0, Proof.SENDERS_WORD))
                .with(Claim.RECENT, before.isHeld());
        boolean mayBeACopy = mayHaveComeUnrecorded(link) || !known.equals(before);
        return new Update(claim, !(mayBeACopy && isLate(link, before)));
    }

    /** It counts even if a plain link with the same time, or a later one, has come before. It means nothing to an alias. */
    private boolean confirms(EventCursor link, End a, End b, Claim claim) {
        if (!link.is(Flags.CONFIRMED)
                || (claim.is(LinkFlags.CONFIRMED) && !claim.is(LinkFlags.DOUBTED))
                || a.isAlias()
                || b.isAlias()) {
            return false;
        }
        PairRecord past = claims.retraction(a, b, claim);
        return (link.ts() > claim.mark() || link.ts() > past.linksCountAbove())
                && !(past.isStored() && mayBeOlder(link, a, b))
                && !(wasKeptOut(link, a) || wasKeptOut(link, b))
                && !(isResent(link) && home.recentLinks().isResentConfirmation(link));
    }

    /** These editions took any change of a pair's flags for news, and let a resent link try a held pair. */
    private @Nullable Update beforeTheSeventh(EventCursor link, End a, End b, Claim before) {
        Proof proof = home.edition().proofOf(link.is(Flags.CONFIRMED));
        // A fast clock makes no later day, and nor does a new stamp.
        boolean wouldConfirm = proof == Proof.LATER_DAY
                && before.isHeld()
                && !before.is(LinkFlags.CONFIRMED)
                && Marks.isLaterDay(link.ts(), before.mark());
        long sureTs = link.is(Flags.UNSURE) || (wouldConfirm && isResent(link)) ? before.mark() : link.ts();
        Claim claim = before.with(link.ts(), LinkFlags.afterLink(before.flags(), before.mark(), sureTs, proof));
        boolean isNews = link.ts() > before.mark()
                || (claim.flags() != before.flags()
                        && link.ts() > claims.retraction(a, b, before).linksCountAbove());
        return !isNews || (before.isHeld() && ignoredTimes.include(link.ts(), a, b))
                ? null
                : new Update(claim, !(isLate(link, before) && mayHaveComeUnrecorded(link)));
    }

    /** Whether it brings only a confirmation, to a pair that was not waiting for one. */
    private static boolean isLate(EventCursor link, Claim before) {
        return link.ts() <= before.mark() && before.reason() != HoldReason.UNCONFIRMED;
    }

    /** Before the fourth edition a linked pair kept no confirmation, so one that seems late may be a redelivery. */
    private boolean mayHaveComeUnrecorded(EventCursor link) {
        long until = home.policy().thirdEditionUntil();
        return home.edition().isAtLeast(Edition.FIFTH)
                && until != 0
                && link.ts() <= until + Event.UNSURE_AHEAD_MILLIS_MAX;
    }

    /** Whether a link of this time came while the end was erased, and was left out though it was above the floor. */
    private boolean wasKeptOut(EventCursor link, End end) {
        return !ignoredTimes.isEmpty() && claims.hasFloor(end) && ignoredTimes.include(link.ts(), end.identifier());
    }

    /** Whether its time is from a fast clock, and so says nothing of what came before it. */
    private boolean mayBeOlder(EventCursor link, End a, End b) {
        return link.is(Flags.UNSURE) || ignoredTimes.include(link.ts(), a, b);
    }

    private boolean isResent(EventCursor link) {
        work.addEdgesSeen(link.hasId() && !hasSearched ? RecentLinks.PER_LANE : 0);
        hasSearched = true;
        return home.recentLinks().isResent(link);
    }

    private boolean isSeventh() {
        return home.edition().isAtLeast(Edition.SEVENTH);
    }
}
