package io.idgraph.graph.rules;

import io.idgraph.graph.draft.Decision;
import io.idgraph.graph.draft.End;
import io.idgraph.graph.draft.ProfileStore;
import io.idgraph.graph.draft.Splitter;
import io.idgraph.graph.draft.Steps;
import io.idgraph.graph.draft.Work;
import io.idgraph.graph.draft.Workspace;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.profile.Edges;
import io.idgraph.graph.profile.Neighbours;
import io.idgraph.graph.profile.Sightings;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.state.Claim;
import io.idgraph.graph.state.Home;

/**
 * Takes identifiers away with their pairs. It judges no pair, and queues no retry.
 *
 * <p>A held pair is known to both its ends, and an event reads only the profiles of the identifiers that it names. So
 * a held pair goes only if both ends are named, and an identifier only once it has no held pair left.
 */
final class Remover {
    private final Home home;
    private final Workspace workspace;
    private final ProfileStore profiles;
    private final Claims claims;
    private final Outcomes.Builder outcomes;
    private final Splitter splitter;
    private final SplitRetries retries;
    private final PartnerRate partnerRate;
    private final Steps steps;
    private final Work work;
    private final End neighbour = new End();

    Remover(Decision decision, Claims claims) {
        this.claims = claims;
        home = decision.home();
        workspace = decision.workspace();
        profiles = decision.profiles();
        outcomes = decision.outcomes();
        steps = decision.steps();
        work = decision.work();
        splitter = new Splitter(decision);
        retries = new SplitRetries(home);
        partnerRate = new PartnerRate(home);
    }

    void expire(String type, long ts) {
        home.raiseHorizon(type, ts);
        boolean[] due = new boolean[workspace.endCount()];
        for (int i = 0; i < due.length; i++) {
            due[i] = isDue(workspace.end(i), type, ts);
            for (int j = 0; j < i; j++) {
                forgetPair(workspace.end(j), workspace.end(i), due[j] || due[i]);
            }
        }
        steps.repeat(due.length, i -> {
            if (due[i] && workspace.end(i).partners().held() == 0) {
                remove(workspace.end(i));
            }
        });
        splitter.splitAndSaveAll(retries::passOnEarlierSplit);
        steps.once(() -> outcomes.add(Status.APPLIED));
    }

    private static boolean isDue(End end, String type, long ts) {
        return end.exists()
                && PackedIdentifier.typeCountedAs(end.array, end.offset).equals(type)
                && Sightings.isLastSeenBefore(end.profile(), end.member, ts);
    }

    private void forgetPair(End a, End b, boolean anEndIsDue) {
        Claim claim = claims.of(a, b);
        if (claim == null) {
            claims.dropLapsedRetraction(a, b);
        } else if (claim.isHeld() && anEndIsDue) {
            claims.drop(a, b, claim);
            partnerRate.recount(a, 0);
            partnerRate.recount(b, 0);
        }
    }

    private void remove(End leaver) {
        profiles.willChange(leaver.draft());
        Edges edges = leaver.profile().edges();
        Neighbours neighbours = edges.neighbours();
        steps.repeat(neighbours.degree(leaver.member), i -> {
            neighbour.pointAtMember(leaver.draft(), neighbours.neighbour(leaver.member, i), home.edition());
            int edge = neighbours.edge(leaver.member, i);
            claims.drop(leaver, neighbour, Claim.of(edges.mark(edge), edges.flags(edge)));
            partnerRate.recount(neighbour, 1);
            splitter.loosen(neighbour);
            work.addMembersMoved(1);
        });
        steps.once(() -> {
            edges.isolate(leaver.member);
            partnerRate.unlist(leaver);
            home.blocklist().acquit(leaver.identifier());
            if (!home.blocklist().mayBeBlocked(leaver.identifier())) { // Few have ever been blocked or unblocked.
                home.repairs().retries().withdrawUnblocksOf(leaver.identifier());
            }
            splitter.remove(leaver);
        });
    }
}
