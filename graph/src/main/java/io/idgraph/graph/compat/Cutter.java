package io.idgraph.graph.compat;

import io.idgraph.graph.draft.Decision;
import io.idgraph.graph.draft.End;
import io.idgraph.graph.draft.ProfileStore;
import io.idgraph.graph.draft.Splitter;
import io.idgraph.graph.draft.Steps;
import io.idgraph.graph.draft.Work;
import io.idgraph.graph.draft.Workspace;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.profile.Edges;
import io.idgraph.graph.profile.Holds.PairState;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.profile.Neighbours;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.state.FormerRepairs;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.PairRecord;

/**
 * The events that take links away: unlink and block. All of an event's edges are removed first, and then each profile
 * that lost one is split once. A block can make a quarter of a million pieces, so the work is left as {@link Steps}.
 */
final class Cutter {
    private final Home home;
    private final Workspace workspace;
    private final ProfileStore profiles;
    private final PairStore pairs;
    private final Outcomes.Builder outcomes;
    private final Splitter splitter;
    private final Steps steps;
    private final Work work;

    Cutter(Decision decision) {
        steps = decision.steps();
        home = decision.home();
        workspace = decision.workspace();
        profiles = decision.profiles();
        pairs = new PairStore(decision);
        outcomes = decision.outcomes();
        work = decision.work();
        splitter = new Splitter(decision);
    }

    void unlink(long ts) {
        for (int i = 0; i < workspace.endCount(); i++) {
            for (int j = i + 1; j < workspace.endCount(); j++) {
                retract(workspace.end(i), workspace.end(j), ts);
            }
        }
        splitter.splitAndSaveAll((piece, _) -> queueForRepair(piece));
        steps.once(() -> outcomes.addUnlink(splitter.endsAreTogether()));
    }

    void block(long ts) {
        steps.repeat(workspace.endCount(), i -> {
            End end = workspace.end(i);
            if (home.edition() == Edition.THIRD) {
                home.blocklist().block(end.identifier(), home.position(), ts);
            } else {
                home.blocklist().block(end.identifier());
            }
            if (end.exists() && end.profile().size() > 1) {
                holdAllLinks(end);
            }
        });
        splitter.splitAndSaveAll((piece, _) -> queueForRepair(piece));
        steps.once(() -> outcomes.add(Status.APPLIED));
    }

    private void retract(End a, End b, long ts) {
        int edge = a.edgeTo(b);
        if (edge == Edges.ABSENT) {
            PairRecord before = pairs.read(a, b);
            pairs.write(a, b, before, dated(before.afterRetraction(ts), ts, before.retractedAt()));
            return;
        }
        Edges edges = a.profile().edges();
        long mark = Math.max(edges.mark(edge), ts);
        pairs.write(
                a,
                b,
                PairRecord.NEVER_SEEN,
                dated(PairRecord.retracted(PairState.FORMER, mark, false), ts, Marks.NONE));
        profiles.willChange(a.draft());
        edges.remove(edge);
        splitter.loosen(a);
        splitter.loosen(b);
    }

    /** An unlink without a date is only known to be as new as the mark. */
    private PairRecord dated(PairRecord retracted, long ts, long lastRetraction) {
        return home.edition() == Edition.THIRD && Marks.isDate(ts)
                ? retracted.withRetractionAt(Math.max(ts, lastRetraction))
                : retracted;
    }

    private void holdAllLinks(End blocked) {
        profiles.willChange(blocked.draft());
        IdentifierList members = blocked.profile().members();
        Edges edges = blocked.profile().edges();
        Neighbours neighbours = edges.neighbours();
        splitter.loosen(blocked);
        PersonalTies ties = home.edition() == Edition.THIRD ? new PersonalTies(blocked, home.limits(), work) : null;
        if (ties != null && ties.mayBeOnePersons()) {
            home.blocklist().takeForACustomers(blocked.identifier());
        }
        End other = new End();
        steps.repeat(neighbours.degree(blocked.member), i -> {
            int member = neighbours.neighbour(blocked.member, i);
            other.pointAt(
                    members.array(),
                    members.offset(member),
                    members.length(member),
                    members.hash(member),
                    home.edition());
            other.placeIn(blocked.draft(), member);
            long mark = edges.mark(neighbours.edge(blocked.member, i));
            PairRecord held = ties != null
                    ? PairRecord.cut(mark, home.position(), ties.include(other))
                    : PairRecord.held(HoldReason.BLOCKED, mark, home.edition() == Edition.SECOND);
            pairs.write(blocked, other, PairRecord.NEVER_SEEN, held);
            splitter.loosen(other);
        });
        splitter.isolate(blocked);
    }

    private void queueForRepair(Profile piece) {
        if (!home.policy().autoRepair() || piece.heldEnds() == 0) {
            return;
        }
        Identifier owner = piece.members().get(home.limits().ownerOf(piece));
        if (!home.blocklist().isBlocked(owner)) {
            piece.setSplitAt(home.counters().position);
            home.repairs().former().add(new FormerRepairs.Piece(owner, home.counters().position));
        }
    }
}
