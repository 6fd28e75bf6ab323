package io.idgraph.graph.rules;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.Edges;
import io.idgraph.graph.profile.Holds.PairState;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.profile.Neighbours;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.profile.UnlinkedPairs;
import io.idgraph.graph.result.Changes;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.state.Floor;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.PairRecord;
import io.idgraph.graph.state.Tidying.Chore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * The events that take identifiers away: expire and erase. They read no more than other events do. What a removed
 * identifier leaves outside its own profile is left to the {@link Tidier}.
 */
final class Remover {
    private final Home home;
    private final Workspace workspace;
    private final ProfileStore profiles;
    private final PairStore pairs;
    private final Floors floors;
    private final Outcomes.Builder outcomes;
    private final Changes.Writer changes;
    private final Work work;
    private final Splitter splitter;
    private final HubWatch hubs;
    private final Steps steps;
    private final End leaver = new End();
    private final End partner = new End();

    Remover(Decision decision, Steps steps) {
        this.steps = steps;
        home = decision.home();
        workspace = decision.workspace();
        profiles = decision.profiles();
        pairs = decision.pairs();
        floors = decision.floors();
        outcomes = decision.outcomes();
        changes = decision.changes();
        work = decision.work();
        splitter = new Splitter(decision, steps);
        hubs = new HubWatch(home);
    }

    void expire(String type, long ts) {
        profiles.raiseHorizon(type, ts);
        steps.repeat(workspace.draftCount(), i -> {
            Draft draft = workspace.draft(i);
            IntList due = named(draft);
            due.removeIf((int member) -> draft.profile.seen(member) >= ts);
            remove(draft, due, _ -> Marks.NONE);
        });
        steps.once(() -> outcomes.add(Status.APPLIED));
    }

    void erase(long ts, boolean onlyNamed, boolean suppress) {
        home.leftovers().noteErasure(home.position());
        Set<Identifier> erased = new HashSet<>();
        for (int i = 0; i < workspace.endCount(); i++) {
            End end = workspace.end(i);
            if (!end.exists()) {
                Floor old = Objects.requireNonNullElse(floors.of(end), new Floor(ts, false));
                bury(end, new Floor(Math.max(ts, old.ts()), suppress || old.suppressed()), erased);
            }
        }
        steps.repeat(workspace.draftCount(), i -> {
            Draft draft = workspace.draft(i);
            IntList named = named(draft);
            remove(draft, onlyNamed ? named : allMembers(draft.profile), end -> {
                // Whatever exists was seen above its old floor, and is not suppressed, so that need not be read.
                long floor = Math.max(ts, draft.profile.seen(end.member));
                bury(end, new Floor(floor, suppress && (end.kind.isPersonal() || named.contains(end.member))), erased);
                return floor;
            });
        });
        steps.once(() -> {
            home.repairs().conceal(erased, home.keys());
            outcomes.add(Status.APPLIED);
        });
    }

    private void bury(End end, Floor floor, Set<Identifier> erased) {
        floors.put(end, floor);
        home.blocklist().conceal(end.identifier());
        if (home.needsRepair()) {
            erased.add(end.identifier().canonical());
        }
        work.addRecordWritten();
    }

    private IntList named(Draft draft) {
        IntList members = new IntArrayList();
        for (int i = 0; i < workspace.endCount(); i++) {
            if (draft.equals(workspace.end(i).draft)) {
                members.add(workspace.end(i).member);
            }
        }
        return members;
    }

    private static IntList allMembers(Profile profile) {
        return IntArrayList.toList(IntStream.range(0, profile.members().slots()).filter(profile::has));
    }

    /**
     * A profile that loses all its members is dropped as it is, which spares a giant the cutting of each edge.
     *
     * @param giveFloor is called for each member, and returns its floor
     */
    private void remove(Draft draft, IntList members, ToLongFunction<End> giveFloor) {
        if (members.isEmpty()) {
            profiles.save(draft);
            return;
        }
        boolean ends = members.size() == draft.profile.size();
        LongList goneIds = new LongArrayList();
        changes.beginRemoval(home.position(), draft.lineage.id, draft.profile, members);
        steps.repeat(members.size(), i -> {
            leaver.pointAtMember(draft, members.getInt(i), home.edition());
            retractPairs(leaver, giveFloor.applyAsLong(leaver));
            goneIds.addElements(goneIds.size(), draft.profile.formerIds().of(leaver.member));
            profiles.removeIdentifier(leaver);
        });
        steps.once(() -> {
            if (ends) {
                profiles.delete(draft);
                endIds(draft, goneIds, false);
                steps.once(changes::endSplit);
            } else {
                shrink(draft, members, goneIds);
            }
        });
    }

    private void retractPairs(End end, long floor) {
        Edges edges = end.profile().edges();
        Neighbours neighbours = edges.neighbours();
        for (int i = 0; i < neighbours.degree(end.member); i++) {
            int neighbour = neighbours.neighbour(end.member, i);
            long mark = edges.mark(neighbours.edge(end.member, i));
            // Hardly any needs a record, since no mark is above a seen time unless an unlink has raised it.
            if (mark > floor && !home.horizons().areAbove(mark, end.array, end.offset)) {
                partner.pointAtMember(end.draft(), neighbour, home.edition());
                pairs.write(end, partner, PairRecord.NEVER_SEEN, PairRecord.retracted(PairState.NONE, mark));
            }
        }
        work.addEdgesSeen(neighbours.degree(end.member));
        UnlinkedPairs unlinked = end.profile().holds().of(end.member);
        List<Identifier> held = unlinked == null ? List.of() : unlinked.heldPartners();
        if (held == null) {
            home.leftovers().noteUnlistedDeadPairs(home.position());
            return;
        }
        for (Identifier other : held) {
            byte[] name = PairRecord.name(end.array, end.offset, other.packed(), 0);
            home.leftovers().addDeadPair(Chore.ofPair(home.keys(), name), home.position());
            work.addRecordWritten();
        }
    }

    private void shrink(Draft draft, IntList members, LongList goneIds) {
        Profile profile = draft.profile;
        boolean ownerWasMinor = profile.members().countsAs(profile.owner()).ownsLast();
        profiles.willChange(draft);
        IntSet looseEnds = new IntLinkedOpenHashSet();
        Neighbours neighbours = profile.edges().neighbours();
        members.forEach((int member) -> {
            for (int i = 0; i < neighbours.degree(member); i++) {
                looseEnds.add(neighbours.neighbour(member, i));
            }
            profile.remove(member);
        });
        looseEnds.removeAll(members);
        IntList partners = new IntArrayList(looseEnds);
        steps.repeat(partners.size(), i -> {
            hubs.recount(profile, partners.getInt(i));
            work.addMembersMoved(1);
        });
        work.addEdgesSeen(profile.has(profile.owner()) ? 0 : profile.size());
        profile.replaceLostOwner();
        boolean keepsId =
                ownerWasMinor || !profile.members().countsAs(profile.owner()).ownsLast();
        endIds(draft, goneIds, keepsId);
        splitter.splitRemains(draft, partners, keepsId);
    }

    private void endIds(Draft draft, LongList goneIds, boolean keepsOwn) {
        if (keepsOwn) {
            changes.keeps(draft.lineage.id);
        } else {
            goneIds.add(draft.lineage.id);
            profiles.endId(draft.lineage);
        }
        changes.redirect(goneIds, ProfileIds.NONE);
        steps.repeat(goneIds.size(), i -> profiles.deleteId(goneIds.getLong(i)));
    }
}
