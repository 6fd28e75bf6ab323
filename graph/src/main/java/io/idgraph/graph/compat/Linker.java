package io.idgraph.graph.compat;

import io.idgraph.graph.draft.Decision;
import io.idgraph.graph.draft.End;
import io.idgraph.graph.draft.Merger;
import io.idgraph.graph.draft.ProfileDraft;
import io.idgraph.graph.draft.ProfileStore;
import io.idgraph.graph.draft.Workspace;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.profile.Edges;
import io.idgraph.graph.profile.Holds.PairState;
import io.idgraph.graph.profile.LinkFlags;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.PairRecord;
import org.jspecify.annotations.Nullable;

/** The events that try pairs, and so may merge profiles: link, release and retry. */
final class Linker {
    private final Home home;
    private final Workspace workspace;
    private final ProfileStore profiles;
    private final PairStore pairs;
    private final MergeCheck trial;
    private final HubWatch hubs;
    private final Merger merger;
    private final Outcomes.Builder outcomes;

    Linker(Decision decision) {
        home = decision.home();
        workspace = decision.workspace();
        profiles = decision.profiles();
        pairs = new PairStore(decision);
        outcomes = decision.outcomes();

        trial = new MergeCheck(decision);
        hubs = new HubWatch(home);
        merger = new Merger(decision);
    }

    /** Applies the event that is in the workspace. */
    void apply(EventCursor event) {
        if (event.op() != Op.RETRY) {
            merger.seeEnds(event);
        }
        boolean anyHeld = false;
        boolean anyStale = false;
        for (int i = 0; i < workspace.endCount(); i++) {
            for (int j = i + 1; j < workspace.endCount(); j++) {
                Status status = applyToPair(event, i, j);
                anyHeld |= status == Status.HELD;
                anyStale |= status == Status.STALE;
            }
        }
        merger.save();
        outcomes.add(anyHeld ? Status.HELD : anyStale ? Status.STALE : Status.APPLIED, anyHeld && anyStale);
    }

    private Status applyToPair(EventCursor event, int first, int second) {
        End a = workspace.end(first);
        End b = workspace.end(second);
        Op op = event.op();
        boolean marks = op == Op.LINK || (op == Op.RELEASE && home.edition() != Edition.FIRST);
        long ts = marks ? event.ts() : Marks.NONE;
        int edge = a.edgeTo(b);
        if (edge != Edges.ABSENT) {
            if (ts > a.profile().edges().mark(edge)) {
                profiles.willChange(a.draft());
                a.profile().edges().raiseMark(edge, ts);
            }
            return Status.APPLIED;
        }
        PairRecord before = pairs.read(a, b);
        boolean tried = trial.isDue(event, a, b, before);
        if (!tried && op == Op.LINK && ts > before.mark() && !before.isHeld()) {
            pairs.write(a, b, before, before.afterUnsureLink(ts));
        }
        HoldReason held = tried ? tryPair(event, a, b, before, Math.max(ts, before.mark())) : before.reason();
        if (held != null) {
            int placeA = outcomes.placeOf(first, a.array, a.offset, a.length);
            outcomes.noteHeld(placeA, outcomes.placeOf(second, b.array, b.offset, b.length), held);
            return Status.HELD;
        }
        return tried ? Status.APPLIED : Status.STALE;
    }

    /** Links the pair and returns null, or holds it and returns why. */
    private @Nullable HoldReason tryPair(EventCursor event, End a, End b, PairRecord before, long mark) {
        HoldReason reason = trial.reasonToHold(event, a, b, before);
        PairRecord held = reason == null ? null : trial.held(event, a, b, before, reason, mark);
        if (held != null) {
            pairs.write(a, b, before, held);
        } else {
            pairs.remove(a, b, before);
            if (!a.sharesProfileWith(b)) {
                merge(a.draft(), b.draft());
            }
            profiles.willChange(a.draft());
            a.profile().link(a.member, b.member, mark, LinkFlags.NONE);
        }
        if (before.state() == PairState.NONE) {
            hubs.noteNewPartner(a, b.kind);
            hubs.noteNewPartner(b, a.kind);
        }
        return reason;
    }

    /** The better owner's ID survives, and the other follows the owner that it has at this moment. */
    private void merge(ProfileDraft a, ProfileDraft b) {
        boolean aKeepsId = a.isUnborn() != b.isUnborn()
                ? b.isUnborn()
                : home.limits().ownerRank(a.profile) < home.limits().ownerRank(b.profile);
        ProfileDraft loser = aKeepsId ? b : a;
        if (!loser.isUnborn()) {
            profiles.recordOwner(loser.lineage, loser.profile);
        }
        merger.merge(a, b, aKeepsId);
    }
}
