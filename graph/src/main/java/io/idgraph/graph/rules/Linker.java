package io.idgraph.graph.rules;

import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.Limits;
import io.idgraph.graph.profile.Edges;
import io.idgraph.graph.profile.Holds.PairState;
import io.idgraph.graph.result.Changes;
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
    private final HubWatch hubs;
    private final Outcomes.Builder outcomes;
    private final Changes.Writer changes;
    private final Work work;

    Linker(Decision decision) {
        home = decision.home();
        workspace = decision.workspace();
        profiles = decision.profiles();
        pairs = decision.pairs();
        outcomes = decision.outcomes();
        changes = decision.changes();
        work = decision.work();
        hubs = new HubWatch(home);
    }

    /** Applies the event that is in the workspace. */
    void apply(Op op, long ts) {
        if (op != Op.RETRY) {
            createNewIdentifiers();
        }
        boolean anyHeld = false;
        boolean anyStale = false;
        for (int i = 0; i < workspace.endCount(); i++) {
            for (int j = i + 1; j < workspace.endCount(); j++) {
                Status status = applyToPair(op, ts, workspace.end(i), workspace.end(j));
                anyHeld |= status == Status.HELD;
                anyStale |= status == Status.STALE;
            }
        }
        save();
        outcomes.add(anyHeld ? Status.HELD : anyStale ? Status.STALE : Status.APPLIED);
    }

    private void createNewIdentifiers() {
        for (int i = 0; i < workspace.endCount(); i++) {
            if (!workspace.end(i).exists()) {
                workspace.create(workspace.end(i), home.counters().identifiers++);
            }
        }
    }

    private Status applyToPair(Op op, long ts, End a, End b) {
        int edge = a.edgeTo(b);
        if (edge != Edges.ABSENT) {
            if (op == Op.LINK && ts > a.profile().edges().mark(edge)) {
                profiles.willChange(a.draft());
                a.profile().edges().raiseMark(edge, ts);
            }
            return Status.APPLIED;
        }
        PairRecord before = pairs.read(a, b);
        boolean tried = switch (op) {
            case LINK -> ts > before.mark();
            case RETRY -> before.state() == PairState.HELD;
            default -> true;
        };
        HoldReason reason = tried ? tryPair(op, a, b, before, op == Op.LINK ? ts : before.mark()) : before.reason();
        if (reason != null) {
            outcomes.noteHeld(a.array, a.offset, a.length, b.offset, b.length, reason);
            return Status.HELD;
        }
        return tried ? Status.APPLIED : Status.STALE;
    }

    /** Links the pair and returns null, or holds it and returns why. */
    private @Nullable HoldReason tryPair(Op op, End a, End b, PairRecord before, long mark) {
        HoldReason reason = reasonToHold(op, a, b);
        if (reason != null) {
            pairs.write(a, b, before.state(), PairRecord.held(reason, mark));
        } else {
            pairs.remove(a, b, before);
            if (!a.sharesProfileWith(b)) {
                merge(a.draft(), b.draft());
            }
            profiles.willChange(a.draft());
            a.profile().link(a.member, b.member, mark);
        }
        if (before.state() == PairState.NONE) {
            hubs.noteNewPartner(a, b.kind());
            hubs.noteNewPartner(b, a.kind());
        }
        return reason;
    }

    private @Nullable HoldReason reasonToHold(Op op, End a, End b) {
        if (isBlocked(a) || isBlocked(b)) {
            return HoldReason.BLOCKED;
        }
        Limits limits = home.limits();
        if (a.sharesProfileWith(b)) {
            return limits.reasonWithin(a.profile());
        }
        if (op == Op.RELEASE) {
            return limits.capBetween(a.profile(), b.profile());
        }
        boolean weakEnd = limits.isWeak(a.array, a.offset) || limits.isWeak(b.array, b.offset);
        return limits.reasonBetween(a.profile(), b.profile(), weakEnd);
    }

    private boolean isBlocked(End end) {
        // A blocked identifier is alone in its profile, which spares most ends the search.
        return end.profile().size() == 1 && home.blocklist().isBlocked(end.array, end.offset, end.length);
    }

    /** The better owner's ID survives; apart from that, the smaller profile moves into the larger. */
    private void merge(Draft a, Draft b) {
        boolean onlyOneIsStored = a.isUnborn() != b.isUnborn();
        boolean aKeepsId = onlyOneIsStored ? b.isUnborn() : a.profile.ownerRank() < b.profile.ownerRank();
        boolean aIsHost = onlyOneIsStored ? b.isUnborn() : a.profile.size() >= b.profile.size();
        Draft host = aIsHost ? a : b;
        Draft guest = aIsHost ? b : a;

        mergeIds(aKeepsId ? a : b, aKeepsId ? b : a);
        if (aKeepsId != aIsHost) {
            Lineage surviving = guest.lineage;
            guest.lineage = host.lineage;
            host.lineage = surviving;
        }
        profiles.willChange(host);
        if (!guest.isUnborn() && !guest.isTwinOf(host)) {
            profiles.dissolve(guest, host.handle);
            work.addEdgesSeen(guest.profile.linkedPairs());
            if (guest.isLive()) {
                home.spareGiant().offer(guest.profile);
            }
        }
        workspace.pour(guest, host);
    }

    private void mergeIds(Draft survivor, Draft loser) {
        if (!loser.isUnborn()) {
            profiles.retireId(loser.lineage, loser.profile);
        }
        if (!survivor.isUnborn()) {
            survivor.lineage.gain(loser.lineage, loser.profile);
        }
    }

    private void save() {
        long position = home.counters().position;
        for (int i = 0; i < workspace.draftCount(); i++) {
            Draft draft = workspace.draft(i);
            boolean created = draft.isUnborn();
            if (created || draft.lineage.gainedCount > 0) {
                draft.profile.setVersion(position);
            }
            profiles.save(draft);
            if (created) {
                changes.created(position, draft.profile);
            } else if (draft.lineage.gainedCount > 0) {
                Lineage lineage = draft.lineage;
                changes.grownOrMerged(position, lineage.formerIds, lineage.id, lineage.gainedCount, lineage.gained);
            }
        }
        for (int i = 0; i < workspace.endCount(); i++) {
            profiles.indexIfNew(workspace.end(i));
        }
    }
}
