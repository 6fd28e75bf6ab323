package io.idgraph.graph.rules;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.profile.Edges;
import io.idgraph.graph.profile.Holds.PairState;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.result.Changes;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.graph.result.HoldTraits;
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
    private final Trial trial;
    private final HubWatch hubs;
    private final IgnoredTimes ignoredTimes;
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
        trial = new Trial(decision);
        hubs = new HubWatch(home);
        ignoredTimes = new IgnoredTimes(home);
    }

    /** Applies the event that is in the workspace. */
    void apply(EventCursor event) {
        for (int i = 0; event.op() != Op.RETRY && i < workspace.endCount(); i++) {
            see(workspace.end(i), seenTimeOf(event));
            ignoredTimes.note(event, workspace.end(i));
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
        save();
        outcomes.add(anyHeld ? Status.HELD : anyStale ? Status.STALE : Status.APPLIED, anyHeld && anyStale);
    }

    /** A fast clock must not make a hub look slow, so it counts as far back as it can be ahead. */
    private static long seenTimeOf(EventCursor event) {
        boolean mayBeFast = event.is(Flags.UNSURE) && Marks.isDate(event.ts());
        return event.ts() - (mayBeFast ? Event.UNSURE_AHEAD_MILLIS_MAX : 0);
    }

    /** What a link or release does to each identifier, whatever becomes of its pairs. */
    private void see(End end, long ts) {
        if (!end.exists()) {
            workspace.create(end, home.counters().identifiers++);
            if (HashedEmails.isAddress(end.array, end.offset)) {
                home.blocklist().learnAddress(end.array, end.offset, end.length);
            }
        } else if (end.differsFromMember()) {
            learnAddress(end);
        }
        if (home.edition() != Edition.FIRST
                && (end.draft().isUnborn() || ts > end.profile().seen(end.member))) {
            profiles.willChange(end.draft());
            end.profile().raiseSeen(end.member, ts);
        }
    }

    private void learnAddress(End end) {
        profiles.willChange(end.draft());
        work.addBytes(end.profile().members().byteSize());
        end.profile().respell(end.member, end.array, end.offset, end.length);
        end.draft().lineage.gainAddress(end.identifier());
        home.blocklist().learnAddress(end.array, end.offset, end.length);
        home.busiestHubs().rename(end.profile().age(end.member), end.identifier());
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
        HoldTraits held = tried ? tryPair(event, a, b, before, Math.max(ts, before.mark())) : before.traits();
        if (held != null) {
            int placeA = outcomes.placeOf(first, a.array, a.offset, a.length);
            outcomes.noteHeld(placeA, outcomes.placeOf(second, b.array, b.offset, b.length), held);
            return Status.HELD;
        }
        return tried ? Status.APPLIED : Status.STALE;
    }

    /** Links the pair and returns null, or holds it and returns how. */
    private @Nullable HoldTraits tryPair(EventCursor event, End a, End b, PairRecord before, long mark) {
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
            a.profile().link(a.member, b.member, mark);
        }
        if (before.state() == PairState.NONE) {
            hubs.noteNewPartner(a, b.kind);
            hubs.noteNewPartner(b, a.kind);
        }
        return held == null ? null : held.traits();
    }

    /** The better owner's ID survives; apart from that, the smaller profile moves into the larger. */
    private void merge(Draft a, Draft b) {
        boolean onlyOneIsStored = a.isUnborn() != b.isUnborn();
        boolean aKeepsId = onlyOneIsStored
                ? b.isUnborn()
                : home.edition().ownerRank(a.profile) < home.edition().ownerRank(b.profile);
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
        int changeBytes = changes.byteSize();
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
                changes.grownOrMerged(
                        position,
                        lineage.formerIds,
                        lineage.id,
                        lineage.gainedCount,
                        lineage.gained,
                        lineage.replacedHashes);
            }
        }
        work.addBytes(changes.byteSize() - changeBytes);
        for (int i = 0; i < workspace.endCount(); i++) {
            profiles.indexIfNew(workspace.end(i));
        }
    }
}
