package io.idgraph.graph.rules;

import io.idgraph.graph.draft.Decision;
import io.idgraph.graph.draft.End;
import io.idgraph.graph.draft.Merger;
import io.idgraph.graph.draft.Steps;
import io.idgraph.graph.draft.Work;
import io.idgraph.graph.draft.Workspace;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Ranking;
import io.idgraph.graph.profile.History;
import io.idgraph.graph.profile.Holds.PairState;
import io.idgraph.graph.profile.LinkFlags;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.result.Changes;
import io.idgraph.graph.result.Effects;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.result.Was;
import io.idgraph.graph.rules.MergeCheck.Authority;
import io.idgraph.graph.state.Claim;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.PairRecord;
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
    private final News news;
    private final Outcomes.Builder outcomes;
    private final Changes.Writer changes;
    private final Effects.Writer effects;
    private final Work work;
    private final Steps steps;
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
        news = new News(decision, claims);
    }

    /** Applies the event that is in the workspace. */
    void apply(EventCursor event) {
        news.beginEvent();
        anyStale = event.op() == Op.LINK && leaveOutWhatIsNoNews(event);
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
        int anchor = anchorOf(event, workspace.end(alias));
        if (anchor >= 0) {
            tryPair(event, Math.min(alias, anchor), Math.max(alias, anchor));
        }
    }

    /** Returns whether it left any identifier out. */
    private boolean leaveOutWhatIsNoNews(EventCursor link) {
        boolean bringsBack = News.wouldBringBack(home, link);
        int before = workspace.endCount();
        for (int i = bringsBack || home.limits().hasAliasTypes() ? before - 1 : -1; i >= 0; i--) {
            End end = workspace.end(i);
            if (!end.exists() && (bringsBack || (isAlias(end) && !createsAlias(link, end)))) {
                workspace.leaveOut(i);
            } else if (bringsBack && end.differsFromMember()) {
                end.spellAsMember();
            }
        }
        return workspace.endCount() < before;
    }

    private boolean createsAlias(EventCursor link, End alias) {
        int anchor = anchorOf(link, alias);
        return news.createsAlias(link, alias, anchor < 0 ? null : workspace.end(anchor));
    }

    /** The policy ranks a tenant's own types, and a redelivery must keep its anchor though the policy has changed. */
    private int anchorOf(EventCursor event, End alias) {
        int anchor = anchor();
        if (anchor < 0 || event.op() != Op.LINK || !home.edition().isAtLeast(Edition.SEVENTH)) {
            return anchor;
        }
        End best = workspace.end(anchor);
        for (int i = 0; i < workspace.endCount(); i++) {
            End rival = workspace.end(i);
            if (i != anchor
                    && !isAlias(rival)
                    && Ranking.dependsOnPolicy(best.array, best.offset, rival.array, rival.offset)
                    && news.hasSeen(event, rival, alias)
                    && !news.hasSeen(event, best, alias)) {
                return i;
            }
        }
        return anchor;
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
        if (held != null && event.op() == Op.LINK && !news.isNewSighting(event, held)) {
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
        News.Verdict verdict = news.ofNewPair(link, a, b, past);
        if (verdict == News.Verdict.MARK) {
            claims.retract(a, b, null, past.afterUnsureLink(link.ts()));
        }
        if (verdict != News.Verdict.SIGHTING) {
            return null;
        }
        int flags = link.is(Flags.CONFIRMED)
                ? LinkFlags.CONFIRMED
                : doubts.include(a, b, past) ? LinkFlags.DOUBTED : LinkFlags.NONE;
        return claimAnew(a, b, past, claims.open(a, b, past, link.ts(), flags), false);
    }

    private Claim linkAgain(EventCursor link, End a, End b, Claim before) {
        News.Update update = news.ofStandingPair(link, a, b, before);
        if (update == null) {
            return before;
        }
        Claim claim = update.claim();
        if (!update.callsForATry()) {
            return before.isHeld() ? claims.hold(a, b, before, claim) : claims.update(a, b, before, claim);
        }
        if (claim.is(LinkFlags.CONFIRMED) && !before.is(LinkFlags.CONFIRMED)) {
            watch.noteConfirmation(a, b);
        }
        return before.isHeld() ? attempt(a, b, before, claim, Authority.NONE) : claims.update(a, b, before, claim);
    }

    /** A revert also sends this op to take a confirmation back or to demand one, which neither links nor cuts. */
    private Claim retry(EventCursor retry, End a, End b, Claim before) {
        RevertId id = RevertId.of(retry, home.edition());
        if (id.saysFreed() && before.isHeld() && home.edition().isAtLeast(Edition.SEVENTH)) {
            return retryFreed(a, b, before);
        }
        if (!(id.says(Was.UNCONFIRMED) || id.says(Was.DOUBTED))
                || !home.edition().isAtLeast(Edition.SIXTH)) {
            Claim claim = before.withoutGuessedConfirmation(home.limits());
            Authority authority = id.isOfRevert() ? Authority.REVERT : Authority.NONE;
            return before.isHeld() ? attempt(a, b, before, claim, authority) : before;
        }
        if (!id.says(Was.UNCONFIRMED)) {
            return before.isHeld() && !before.is(LinkFlags.CONFIRMED)
                    ? claims.hold(a, b, before, before.with(LinkFlags.DOUBTED, true))
                    : before;
        }
        Claim claim = claims.withConfirmationDated(a, b, before)
                .with(LinkFlags.CONFIRMED, false)
                .with(LinkFlags.DOUBTED, id.says(Was.DOUBTED));
        watch.noteConfirmation(a, b);
        return before.isHeld() ? claims.hold(a, b, before, claim) : claims.update(a, b, before, claim);
    }

    /** Only of a login's own pair is it known whose link it was, so that its doubt can be worked out again. */
    private Claim retryFreed(End a, End b, Claim before) {
        Claim claim = before.withoutGuessedConfirmation(home.limits());
        if (a.kind != Kind.LOGIN || !b.kind.isContact() || workspace.endCount() > 2) {
            return attempt(a, b, before, claim, Authority.NONE);
        }
        boolean isDoubted = claim.is(LinkFlags.DOUBTED) && doubts.include(a, b, PairRecord.NEVER_SEEN);
        return attempt(a, b, before, claim.with(LinkFlags.DOUBTED, isDoubted), Authority.FREED);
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
        return before.isHeld()
                ? attempt(
                        a,
                        b,
                        before,
                        claim.with(Claim.RECENT, home.edition().isAtLeast(Edition.SEVENTH)),
                        Authority.RELEASE)
                : claims.update(a, b, before, claim);
    }

    private Claim claimAnew(End a, End b, PairRecord past, Claim claim, boolean released) {
        boolean isFirst = past.state() != PairState.FORMER;
        boolean apart = !a.sharesProfileWith(b);
        watch.countPartners(a, b, isFirst, claim);
        Claim tried = attempt(a, b, null, claim, released ? Authority.RELEASE : Authority.NONE);
        if (isFirst && joiner.isPaused()) {
            steps.once(() -> watch.noteFirstTry(a, b, apart, false));
        } else if (isFirst) {
            watch.noteFirstTry(a, b, apart, tried.reason() == HoldReason.SHARED);
        }
        return tried;
    }

    /** Links the pair, or holds it. */
    private Claim attempt(End a, End b, @Nullable Claim before, Claim claim, Authority authority) {
        if (before != null) {
            watch.noteNewTry(a, b);
        }
        MergeCheck trial = new MergeCheck(home.limits(), claim, a, b, !a.sharesProfileWith(b), authority);
        if (home.limits().matchesHashes()
                && trial.apart()
                && a.profile().count(Kind.EMAIL) > 0
                && b.profile().count(Kind.EMAIL) > 0) {
            work.addEdgesSeen(a.profile().size() + b.profile().size());
        }
        HoldReason reason = a.isBlockedIn(home) || b.isBlockedIn(home) ? HoldReason.BLOCKED : trial.reasonToHold();
        if (reason == null) {
            return joiner.link(a, b, before, trial);
        }
        watch.flagPersonBeside(a, trial.contactsHeldFrom(a, b, reason));
        watch.flagPersonBeside(b, trial.contactsHeldFrom(b, a, reason));
        if (trial.keepsAFirstPhoneOut(a, b, reason)) {
            watch.flag(b, b.member, History.HELD_PHONE);
        } else if (home.edition().isAtLeast(Edition.SEVENTH) && trial.keepsAFirstPhoneOut(b, a, reason)) {
            watch.flag(a, a.member, History.HELD_PHONE);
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
