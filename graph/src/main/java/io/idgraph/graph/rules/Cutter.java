package io.idgraph.graph.rules;

import io.idgraph.graph.draft.Decision;
import io.idgraph.graph.draft.End;
import io.idgraph.graph.draft.ProfileDraft;
import io.idgraph.graph.draft.ProfileStore;
import io.idgraph.graph.draft.Splitter;
import io.idgraph.graph.draft.Steps;
import io.idgraph.graph.draft.Work;
import io.idgraph.graph.draft.Workspace;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.profile.Edges;
import io.idgraph.graph.profile.FirstClaim;
import io.idgraph.graph.profile.History;
import io.idgraph.graph.profile.Holds.PairState;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.LinkFlags;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.profile.Neighbours;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.Seniors;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.result.Was;
import io.idgraph.graph.state.Claim;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.PairRecord;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The events that take links away: unlink, hold, block and part. All of an event's edges are removed first, and then each
 * profile that lost one is split once. A block can make a quarter of a million pieces, so the work is left as
 * {@link Steps}.
 */
final class Cutter {
    private final Home home;
    private final Workspace workspace;
    private final ProfileStore profiles;
    private final Claims claims;
    private final Outcomes.Builder outcomes;
    private final Splitter splitter;
    private final Steps steps;
    private final Work work;
    private final SplitRetries retries;
    private final HubDetector watch;
    private final End neighbour = new End();

    /** The profiles on which the current unlink has ended a claim, so that the next in line may link. */
    private final Set<ProfileDraft> freed = new LinkedHashSet<>();

    Cutter(Decision decision, Claims claims) {
        this.claims = claims;
        home = decision.home();
        workspace = decision.workspace();
        profiles = decision.profiles();
        outcomes = decision.outcomes();
        steps = decision.steps();
        work = decision.work();
        splitter = new Splitter(decision);
        retries = new SplitRetries(decision, splitter);
        watch = new HubDetector(decision);
    }

    void forEachPair(BiConsumer<End, End> action) {
        for (int i = 0; i < workspace.endCount(); i++) {
            for (int j = i + 1; j < workspace.endCount(); j++) {
                action.accept(workspace.end(i), workspace.end(j));
            }
        }
    }

    /** Repair is not told, since the revert retries the pairs itself, in the order in which they came. */
    void hold(EventCursor event) {
        RevertId id = RevertId.of(event, home.edition());
        boolean wasDeferred = id.says(Was.DEFERRED);
        boolean isDoubted = isSixth() && id.says(Was.DOUBTED);
        forEachPair((a, b) -> {
            Claim claim = claims.of(a, b);
            if (claim != null && claim.is(Claim.CUT)) {
                claims.hold(a, b, claim, parted(a, b, claim.uncut(), id));
            } else if (claim != null && !claim.isHeld()) {
                retries.noteWaiting(a.draft());
                Claim held = parted(a, b, claim.partedBy(home.position()).with(Claim.DEFERRED, wasDeferred), id);
                claims.hold(
                        a,
                        b,
                        claim,
                        isDoubted ? claims.withConfirmationDated(a, b, held).with(LinkFlags.DOUBTED, true) : held);
                removeEdge(a, b);
                if (id.saysFirst() && Joiner.areMatched(a, b)) {
                    trustMatch(a);
                    trustMatch(b);
                }
            }
        });
        retries.splitAndPassOn();
        steps.once(() -> outcomes.add(Status.APPLIED));
    }

    /** A revert holds a pair because it may never have been right. */
    private Claim parted(End a, End b, Claim held, RevertId id) {
        if (!isSeventh() || id.isOfRevert()) {
            return held.keptFor(FirstClaim.NOBODY);
        }
        // A pair that was cut already has its holder.
        return held.is(Claim.KEPT) || !a.sharesProfileWith(b)
                ? held
                : Places.suspended(a, b, held, Places.holderOf(a), home.limits());
    }

    void unlink(EventCursor event) {
        RevertId id = RevertId.of(event, home.edition());
        forEachPair((a, b) -> retract(a, b, event.ts(), id));
        if (!id.isOfRevert()) {
            forEachPair((a, b) -> {
                detachIfAlias(a, b, event.ts());
                detachIfAlias(b, a, event.ts());
            });
        }
        freed.forEach(retries::queueUnsplit);
        freed.clear();
        retries.splitAndQueue();
        steps.once(() -> outcomes.addUnlink(splitter.endsAreTogether()));
    }

    /** Users need not know its anchor. The event has not read that pair's earlier retraction, which its mark covers. */
    private void detachIfAlias(End alias, End other, long ts) {
        if (alias.isAlias()
                && alias.sharesProfileWith(other)
                && alias.profile().edges().degree(alias.member) > 0) {
            End anchor = neighbourOf(alias, alias.profile().edges().neighbours().neighbour(alias.member, 0));
            Claim linked = Objects.requireNonNull(claims.of(alias, anchor));
            claims.retract(
                    alias, anchor, linked, PairRecord.retracted(PairState.FORMER, Math.max(ts, linked.mark()), false));
            removeEdge(alias, anchor);
        }
    }

    void block(long ts) {
        steps.repeat(isSixth() ? workspace.endCount() : 0, i -> undoIntroductionOf(workspace.end(i)));
        steps.repeat(workspace.endCount(), i -> {
            End end = workspace.end(i);
            home.blocklist().block(end.identifier(), home.position(), ts);
            if (end.exists() && end.profile().size() > 1) {
                cutAllLinks(end);
            }
        });
        retries.splitAndQueue();
        steps.once(() -> outcomes.add(Status.APPLIED));
    }

    /**
     * While one of the two is away, the other's browsers could link for good with hers, and her return would then make the
     * introduction final. So it has to be made again.
     */
    private void undoIntroductionOf(End blocked) {
        if (!blocked.exists() || !History.is(blocked.history(), History.INTRODUCED)) {
            return;
        }
        Profile profile = blocked.profile();
        End end = new End();
        steps.repeat(profile.members().slots(), member -> {
            work.addEdgesSeen(1);
            if (profile.has(member)) {
                end.pointAtMember(blocked.draft(), member, home.edition());
                forEachProvisionalPair(end, this::holdDuringBlock);
            }
        });
    }

    /** A pair of an identifier that is being blocked waits for the unblock, like one that comes during the block. */
    private void holdDuringBlock(End a, End b) {
        boolean isBlocked = IntStream.range(0, workspace.endCount())
                .mapToObj(workspace::end)
                .anyMatch(end -> end.sharesProfileWith(a) && (end.member == a.member || end.member == b.member));
        if (isBlocked) {
            Claim linked = Objects.requireNonNull(claims.of(a, b));
            claims.hold(a, b, linked, linked.cutBy(home.position()).uncut());
            removeEdge(a, b);
        } else {
            holdAsShared(a, b);
        }
    }

    private void forEachProvisionalPair(End end, BiConsumer<End, End> action) {
        IntList members = end.profile().edges().provisionalNeighbours(end.member);
        // From the last, so that no removal moves the rest of a long list of neighbours.
        steps.repeat(members.size(), n -> action.accept(end, neighbourOf(end, members.getInt(members.size() - 1 - n))));
    }

    /** Nothing is retried, so whoever contests an introduction gains nothing by it. */
    void part() {
        steps.repeat(workspace.endCount(), i -> {
            End end = workspace.end(i);
            if (end.exists()
                    && !end.profile().edges().provisionalNeighbours(end.member).isEmpty()) {
                retries.noteWaiting(end.draft());
                forEachProvisionalPair(end, this::holdAsShared);
            }
        });
        retries.splitAndPassOn();
        steps.once(() -> outcomes.add(Status.APPLIED));
    }

    /** A revert of a pair's first claim leaves it as if it had never stood, so it makes nobody a hub. */
    private void retract(End a, End b, long ts, RevertId id) {
        Claim claim = claims.of(a, b);
        PairRecord past = claims.retraction(a, b, claim);
        long mark = Math.max(ts, claim == null ? past.mark() : claim.mark());
        boolean reverts = id.saysNew() && past.state() != PairState.FORMER;
        PairState state = claim == null ? past.state() : reverts ? PairState.NONE : PairState.FORMER;
        boolean keepsDoubt = isFifth() && claim == null && past.isDoubted();
        PairRecord retraction =
                PairRecord.retracted(state, mark, !id.saysNew() && (keepsDoubt || id.says(Was.DOUBTED)));
        if (claim != null && claim.claimant() != FirstClaim.NOBODY && !a.isAlias() && !b.isAlias()) {
            Stream.of(a, b).filter(end -> FirstClaim.isFree(end.profile())).forEach(end -> freed.add(end.draft()));
        }
        if (claim != null && reverts) {
            claims.drop(a, b, claim);
        }
        // An unlink without a date is only known to be as new as the mark.
        claims.retract(
                a,
                b,
                reverts ? null : claim,
                Marks.isDate(ts) ? retraction.withRetractionAt(Math.max(ts, past.retractedAt())) : retraction);
        if (claim != null && !claim.isHeld()) {
            removeEdge(a, b);
        }
        if (id.says(Was.INTRODUCED) && a.exists() && b.exists() && Joiner.areMatched(a, b)) {
            reintroduce(a);
            reintroduce(b);
        }
        if (claim != null && reverts) {
            watch.uncountPartners(a, b);
        }
        if (claim != null && id.isOfRevert() && (!claim.isHeld() || claim.linkedUntil() != 0)) {
            for (End end : List.of(a, b)) {
                distrustMatch(end, Seniors.Role.LOGIN);
                distrustMatch(end, Seniors.Role.EMAIL);
            }
        }
    }

    /** A match passes a held claim because it came first, which it may owe to the reverted pair. */
    private void distrustMatch(End end, Seniors.Role role) {
        Profile profile = end.profile();
        int person = profile.seniors().oldest(role);
        long history =
                person == IdentifierList.ABSENT || !profile.hasHistories() ? History.BLANK : profile.history(person);
        if (History.hasMatch(history) && (isSixth() || History.is(history, History.HELD_EMAIL | History.LOST_EMAIL))) {
            profiles.willChange(end.draft());
            profile.setHistory(person, history | History.DISTRUSTS_MATCH);
        }
    }

    private static void trustMatch(End end) {
        end.profile().setHistory(end.member, end.history() & ~History.DISTRUSTS_MATCH);
    }

    private void reintroduce(End end) {
        profiles.willChange(end.draft());
        Joiner.setIntroduced(end.profile(), end.member, true);
    }

    private boolean isFifth() {
        return home.edition().isAtLeast(Edition.FIFTH);
    }

    private boolean isSixth() {
        return home.edition().isAtLeast(Edition.SIXTH);
    }

    private boolean isSeventh() {
        return home.edition().isAtLeast(Edition.SEVENTH);
    }

    private void cutAllLinks(End blocked) {
        profiles.willChange(blocked.draft());
        Edges edges = blocked.profile().edges();
        Neighbours neighbours = edges.neighbours();
        long holder = isSeventh() ? Places.holderOf(blocked) : FirstClaim.NOBODY;
        splitter.loosen(blocked);
        steps.repeat(neighbours.degree(blocked.member), i -> {
            End other = neighbourOf(blocked, neighbours.neighbour(blocked.member, i));
            int edge = neighbours.edge(blocked.member, i);
            Claim linked = Claim.of(edges.mark(edge), edges.flags(edge));
            Claim cut = linked.cutBy(home.position());
            cut = isSeventh()
                    ? Places.suspended(blocked, other, cut, Places.holderOf(blocked, other, holder), home.limits())
                    : cut;
            // The rules look at a profile's cuts, and must not see an alias's.
            claims.hold(blocked, other, linked, blocked.isAlias() || other.isAlias() ? cut.uncut() : cut);
            splitter.loosen(other);
        });
        splitter.isolate(blocked);
    }

    private void holdAsShared(End a, End b) {
        Claim linked = Objects.requireNonNull(claims.of(a, b));
        claims.hold(a, b, linked, linked.partedBy(isFifth() ? home.position() : 0));
        removeEdge(a, b);
    }

    private void removeEdge(End a, End b) {
        profiles.willChange(a.draft());
        a.profile().edges().remove(a.edgeTo(b));
        splitter.loosen(a);
        splitter.loosen(b);
    }

    private End neighbourOf(End end, int member) {
        neighbour.pointAtMember(end.draft(), member, home.edition());
        return neighbour;
    }
}
