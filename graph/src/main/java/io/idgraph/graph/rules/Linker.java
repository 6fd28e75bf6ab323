package io.idgraph.graph.rules;

import io.idgraph.graph.draft.Decision;
import io.idgraph.graph.draft.End;
import io.idgraph.graph.draft.IgnoredTimes;
import io.idgraph.graph.draft.Merger;
import io.idgraph.graph.draft.Steps;
import io.idgraph.graph.draft.Work;
import io.idgraph.graph.draft.Workspace;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.profile.History;
import io.idgraph.graph.profile.Holds.PairState;
import io.idgraph.graph.profile.LinkFlags;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.profile.Proof;
import io.idgraph.graph.result.Changes;
import io.idgraph.graph.result.Effects;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.result.Was;
import io.idgraph.graph.state.Claim;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.PairRecord;
import io.idgraph.graph.state.RecentLinks;
import org.jspecify.annotations.Nullable;

/** The events that try pairs, and so may merge profiles: link, release and retry. */
final class Linker {
    private final Home home;
    private final Workspace workspace;
    private final Claims claims;
    private final Doubts doubts;
    private final Merger merger;
    private final Joiner joiner;
    private final HubDetector watch;
    private final IgnoredTimes ignoredTimes;
    private final Outcomes.Builder outcomes;
    private final Changes.Writer changes;
    private final Effects.Writer effects;
    private final Work work;
    private final Steps steps;
    /** Null until it matters, which is seldom. */
    private @Nullable Boolean isResent;

    private boolean anyHeld;
    private boolean anyStale;
    private boolean isEffective;

    /** Of the current pair's ends, before it was tried. */
    private boolean wereIntroduced;

    Linker(Decision decision, Claims claims) {
        this.claims = claims;
        home = decision.home();
        workspace = decision.workspace();
        outcomes = decision.outcomes();
        changes = decision.changes();
        effects = decision.effects();
        work = decision.work();
        steps = decision.steps();
        doubts = new Doubts(decision, claims);
        merger = new Merger(decision);
        joiner = new Joiner(decision, claims, merger);
        watch = new HubDetector(decision);
        ignoredTimes = new IgnoredTimes(home);
    }

    /** Applies the event that is in the workspace. */
    void apply(EventCursor event) {
        isResent = null;
        anyStale = event.op() == Op.LINK && home.limits().hasAliasTypes() && leaveOutStaleAliases(event);
        if (event.op() != Op.RETRY) {
            merger.seeEnds(event);
        }
        anyHeld = false;
        isEffective = false;
        applyToPairsAfter(event, 0, 0);
    }

    private void applyToPairsAfter(EventCursor event, int first, int second) {
        for (int i = first; i < workspace.endCount(); i++) {
            for (int j = (i == first ? second : i) + 1; j < workspace.endCount(); j++) {
                End a = workspace.end(i);
                End b = workspace.end(j);
                if (event.op() == Op.RETRY || !(a.isAlias() || b.isAlias())) {
                    tryPair(event, i, j);
                }
                if (joiner.isPaused()) {
                    goOnAfterMerge(event, i, j);
                    return;
                }
            }
        }
        for (int i = 0; event.op() != Op.RETRY && i < workspace.endCount(); i++) {
            if (workspace.end(i).isAlias()) {
                pairWithAnchor(event, i);
            }
        }
        watch.finishEvent();
        int changeBytes = changes.byteSize();
        joiner.saveAll();
        if (isEffective || changes.byteSize() > changeBytes) {
            effects.add(home.position(), event);
        }
        outcomes.add(anyHeld ? Status.HELD : anyStale ? Status.STALE : Status.APPLIED, anyHeld && anyStale);
    }

    private void tryPair(EventCursor event, int i, int j) {
        End a = workspace.end(i);
        End b = workspace.end(j);
        Claim claim = applyToPair(event, a, b);
        HoldReason reason = claim == null ? null : claim.reason();
        anyStale |= claim == null;
        if (reason != null) {
            anyHeld = true;
            int placeA = outcomes.placeOf(i, a.array, a.offset, a.length);
            outcomes.noteHeld(placeA, outcomes.placeOf(j, b.array, b.offset, b.length), reason);
        }
    }

    /** An alias that can link is alone, so its merge never pauses. */
    private void pairWithAnchor(EventCursor event, int alias) {
        int anchor = anchor();
        if (anchor >= 0) {
            tryPair(event, Math.min(alias, anchor), Math.max(alias, anchor));
        }
    }

    /** No horizon keeps out an alias that has expired with its anchor, so only a pair that counts may create one. */
    private boolean leaveOutStaleAliases(EventCursor link) {
        int before = workspace.endCount();
        for (int i = before - 1; i >= 0; i--) {
            End end = workspace.end(i);
            int anchor = !end.exists() && isAlias(end) ? anchor() : -1;
            if (anchor >= 0
                    && link.ts()
                            <= claims.retraction(end, workspace.end(anchor), null)
                                    .mark()) {
                workspace.leaveOut(i);
            }
        }
        return workspace.endCount() < before;
    }

    /** Its place in the workspace, or -1. */
    private int anchor() {
        int anchor = -1;
        for (int i = 0; i < workspace.endCount(); i++) {
            End end = workspace.end(i);
            if (!isAlias(end)
                    && (anchor < 0
                            || home.limits()
                                            .ranking()
                                            .compare(
                                                    end.array,
                                                    end.offset,
                                                    workspace.end(anchor).array,
                                                    workspace.end(anchor).offset)
                                    < 0)) {
                anchor = i;
            }
        }
        return anchor;
    }

    private boolean isAlias(End end) {
        return end.exists() ? end.isAlias() : home.limits().isOfAliasType(end.array, end.offset);
    }

    /** An alias's further pair within its profile must not link when it is redelivered after a split or an unlink. */
    private Claim keepOnlyMark(EventCursor event, End a, End b, @Nullable Claim held) {
        if (held != null && event.op() == Op.LINK && event.ts() <= held.mark()) {
            return held;
        }
        PairRecord past = claims.retraction(a, b, held);
        long mark =
                Math.max(held == null ? past.mark() : held.mark(), event.op().sees() ? event.ts() : Marks.NONE);
        if (held != null || mark > past.mark()) {
            PairState state = held == null ? past.state() : PairState.FORMER;
            claims.retract(a, b, held, PairRecord.retracted(state, mark, false).withRetractionAt(past.retractedAt()));
        }
        isEffective |= held != null;
        return Claim.of(mark, LinkFlags.NONE);
    }

    private void goOnAfterMerge(EventCursor event, int first, int second) {
        steps.once(() -> applyToPairsAfter(event, first, second));
    }

    /** Returns the pair's claim afterwards, or null if it has none. */
    private @Nullable Claim applyToPair(EventCursor event, End a, End b) {
        Claim before = claims.of(a, b);
        boolean wasApart = !a.sharesProfileWith(b);
        if (!wasApart
                && (a.isAlias() || b.isAlias())
                && (before == null ? event.op().sees() : before.isHeld())) {
            return keepOnlyMark(event, a, b, before);
        }
        wereIntroduced =
                a.exists() && b.exists() && History.is(a.history(), History.INTRODUCED) && Joiner.areMatched(a, b);
        Claim after = switch (event.op()) {
            case LINK -> before == null ? linkAnew(event, a, b) : linkAgain(event, a, b, before);
            case RELEASE -> release(event, a, b, before);
            default -> before == null ? null : retry(event, a, b, before);
        };
        if (after != null) {
            noteEffect(a, b, before, after, wasApart);
        }
        return after;
    }

    private void noteEffect(End a, End b, @Nullable Claim before, Claim after, boolean wasApart) {
        if (before == null) {
            effects.note(after.isHeld() ? Effects.Kind.HELD : Effects.Kind.LINKED, a.place, b.place);
        } else if (before.isHeld() && !after.isHeld()) {
            var kind = before.is(Claim.CUT) ? Effects.Kind.LINKED_AFTER_CUT : Effects.Kind.LINKED_AFTER_HOLD;
            effects.note(kind, a.place, b.place);
        }
        if (!after.isHeld()
                && (before == null || before.isHeld())
                && home.edition().isAtLeast(Edition.FIFTH)) {
            if (!wasApart) {
                effects.note(Effects.Kind.WITHIN, a.place, b.place);
            } else if (after.is(LinkFlags.PROVISIONAL)) {
                effects.note(Effects.Kind.INTRODUCES, a.place, b.place);
            }
            noteBefore(a, b, before);
        }
        if (before != null
                && isConfirmedInPlace(before, after)
                && home.edition().isAtLeast(Edition.SIXTH)) {
            int was = Was.UNCONFIRMED.bitIf(true) | Was.DOUBTED.bitIf(before.is(LinkFlags.DOUBTED));
            effects.noteBefore(a.place, b.place, before.isHeld() ? before.linkedUntil() : home.position(), was);
        }
        isEffective |= before == null
                || before.reason() != after.reason()
                || before.is(LinkFlags.CONFIRMED) != after.is(LinkFlags.CONFIRMED);
    }

    /** Whether the pair has gained a confirmation, and is still held or still linked. */
    private static boolean isConfirmedInPlace(Claim before, Claim after) {
        return before.isHeld() == after.isHeld() && !before.is(LinkFlags.CONFIRMED) && after.is(LinkFlags.CONFIRMED);
    }

    private void noteBefore(End a, End b, @Nullable Claim held) {
        int was = Was.INTRODUCED.bitIf(wereIntroduced);
        if (held != null) {
            was |= Was.DOUBTED.bitIf(held.is(LinkFlags.DOUBTED) && !held.is(LinkFlags.CONFIRMED))
                    | Was.DEFERRED.bitIf(held.is(Claim.CUT | Claim.DEFERRED));
        }
        if (held != null || was != 0) {
            effects.noteBefore(a.place, b.place, held == null ? 0 : held.linkedUntil(), was);
        }
    }

    private @Nullable Claim linkAnew(EventCursor link, End a, End b) {
        PairRecord past = claims.retraction(a, b, null);
        if (link.ts() <= past.mark()) {
            return null;
        }
        if (past.isStored() && (link.is(Flags.UNSURE) || ignoredTimes.include(link.ts(), a, b) || isResent(link))) {
            claims.retract(a, b, null, past.afterUnsureLink(link.ts()));
            return null;
        }
        if (link.hasId() && (claims.hasFloor(a) || claims.hasFloor(b)) && isResent(link)) {
            return null; // An erasure took the pair of its first delivery.
        }
        int flags = link.is(Flags.CONFIRMED)
                ? LinkFlags.CONFIRMED
                : doubts.include(a, b, past) ? LinkFlags.DOUBTED : LinkFlags.NONE;
        return claimAnew(a, b, past, claims.open(a, b, past, link.ts(), flags), false);
    }

    /** A confirmed link counts even if a plain one with the same time, or a later one, has come before it. */
    private Claim linkAgain(EventCursor link, End a, End b, Claim before) {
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
        if (!isNews || (before.isHeld() && ignoredTimes.include(link.ts(), a, b))) {
            return before;
        }
        if (link.ts() <= before.mark() && before.reason() != HoldReason.UNCONFIRMED && mayHaveComeUnrecorded(link)) {
            return before.isHeld() ? claims.hold(a, b, before, claim) : claims.update(a, b, before, claim);
        }
        if (claim.is(LinkFlags.CONFIRMED) && !before.is(LinkFlags.CONFIRMED)) {
            watch.noteConfirmation(a, b);
        }
        return before.isHeld() ? attempt(a, b, before, claim, false) : claims.update(a, b, before, claim);
    }

    /** A revert also sends this op to take a confirmation back or to demand one, which neither links nor cuts. */
    private Claim retry(EventCursor retry, End a, End b, Claim before) {
        RevertId id = RevertId.of(retry, home.edition());
        if (!(id.says(Was.UNCONFIRMED) || id.says(Was.DOUBTED))
                || !home.edition().isAtLeast(Edition.SIXTH)) {
            return before.isHeld() ? attempt(a, b, before, before, false) : before;
        }
        if (!id.says(Was.UNCONFIRMED)) {
            return before.isHeld() && !before.is(LinkFlags.CONFIRMED)
                    ? claims.hold(a, b, before, before.with(LinkFlags.DOUBTED, true))
                    : before;
        }
        Claim claim = before.with(LinkFlags.CONFIRMED, false).with(LinkFlags.DOUBTED, id.says(Was.DOUBTED));
        watch.noteConfirmation(a, b);
        return before.isHeld() ? claims.hold(a, b, before, claim) : claims.update(a, b, before, claim);
    }

    private boolean isResent(EventCursor link) {
        if (isResent == null) {
            isResent = home.recentLinks().isResent(link);
            work.addEdgesSeen(link.hasId() ? RecentLinks.PER_LANE : 0);
        }
        return isResent;
    }

    /** Before the fourth edition a linked pair kept no confirmation, so one that seems late may be a redelivery. */
    private boolean mayHaveComeUnrecorded(EventCursor link) {
        long until = home.policy().thirdEditionUntil();
        return home.edition().isAtLeast(Edition.FIFTH)
                && until != 0
                && link.ts() <= until + Event.UNSURE_AHEAD_MILLIS_MAX;
    }

    private @Nullable Claim release(EventCursor release, End a, End b, @Nullable Claim before) {
        PairRecord past = claims.retraction(a, b, before);
        if (release.ts()
                < past.releasableFrom(home.policy().timeOfUndatedState(release.ts(), release.is(Flags.RECEIVED)))) {
            return before;
        }
        if (before == null) {
            return claimAnew(
                    a,
                    b,
                    past,
                    claims.open(a, b, past, Math.max(past.mark(), release.ts()), LinkFlags.CONFIRMED),
                    true);
        }
        Claim claim = before.with(
                release.ts(), (before.flags() | LinkFlags.CONFIRMED) & ~(LinkFlags.DOUBTED | LinkFlags.PROVISIONAL));
        watch.noteConfirmation(a, b);
        return before.isHeld() ? attempt(a, b, before, claim, true) : claims.update(a, b, before, claim);
    }

    private Claim claimAnew(End a, End b, PairRecord past, Claim claim, boolean released) {
        boolean isFirst = past.state() != PairState.FORMER;
        boolean apart = !a.sharesProfileWith(b);
        watch.countPartners(a, b, isFirst, claim);
        Claim tried = attempt(a, b, null, claim, released);
        if (isFirst && joiner.isPaused()) {
            steps.once(() -> watch.noteFirstTry(a, b, apart, false));
        } else if (isFirst) {
            watch.noteFirstTry(a, b, apart, tried.reason() == HoldReason.SHARED);
        }
        return tried;
    }

    /** Links the pair, or holds it. */
    private Claim attempt(End a, End b, @Nullable Claim before, Claim claim, boolean released) {
        if (before != null) {
            watch.noteNewTry(a, b);
        }
        MergeCheck trial = new MergeCheck(home.limits(), claim, a, b, !a.sharesProfileWith(b));
        if (home.limits().matchesHashes()
                && trial.apart()
                && a.profile().count(Kind.EMAIL) > 0
                && b.profile().count(Kind.EMAIL) > 0) {
            work.addEdgesSeen(a.profile().size() + b.profile().size());
        }
        HoldReason reason =
                a.isBlockedIn(home) || b.isBlockedIn(home) ? HoldReason.BLOCKED : trial.reasonToHold(released);
        if (reason == null) {
            return joiner.link(a, b, before, trial, released);
        }
        watch.flagPersonBeside(a, trial.contactsHeldFrom(a, b, reason));
        watch.flagPersonBeside(b, trial.contactsHeldFrom(b, a, reason));
        if (trial.keepsAFirstPhoneOut(reason)) {
            watch.flag(b, b.member, History.HELD_PHONE);
        }
        long block =
                reason == HoldReason.BLOCKED ? blockInTheWay(a, b, claim) : claim.is(Claim.CUT) ? claim.block() : 0;
        return claims.hold(
                a,
                b,
                before,
                claim.heldAs(reason, block)
                        .with(LinkFlags.DOUBTED, trial.leavesInDoubt(reason))
                        .with(LinkFlags.PROVISIONAL, claim.is(LinkFlags.PROVISIONAL) && trial.isIntact()));
    }

    /** A pair stays with its block while that lasts, and then passes to the other end's. */
    private long blockInTheWay(End a, End b, Claim claim) {
        long ofB = home.blocklist().lastBlockOf(b.identifier());
        return !a.isBlockedIn(home) || (b.isBlockedIn(home) && ofB == claim.block())
                ? ofB
                : home.blocklist().lastBlockOf(a.identifier());
    }
}
