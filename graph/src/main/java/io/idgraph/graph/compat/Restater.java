package io.idgraph.graph.compat;

import io.idgraph.graph.draft.Decision;
import io.idgraph.graph.draft.End;
import io.idgraph.graph.draft.Workspace;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.profile.Edges;
import io.idgraph.graph.profile.Holds.PairState;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.state.Blocklist;
import io.idgraph.graph.state.PairRecord;

/** Applies a {@link Statement}. It joins and splits nothing, so one that would have to is stale. */
record Restater(Decision decision) {
    /** The event's identifiers are in the workspace. */
    void apply(Event event) {
        Workspace workspace = decision.workspace();
        boolean applies = event.op() == Op.BLOCK
                ? block(workspace.end(0), Statement.OfBlock.in(event), event.ts())
                : hold(workspace.end(0), workspace.end(1), Statement.OfHold.in(event));
        for (int i = 0; i < workspace.draftCount(); i++) {
            decision.profiles().save(workspace.draft(i));
        }
        decision.outcomes().add(applies ? Status.APPLIED : Status.STALE);
    }

    private boolean block(End end, Statement.OfBlock block, long ts) {
        if (end.exists() && end.profile().size() > 1) {
            return false;
        }
        Blocklist list = decision.home().blocklist();
        list.block(end.identifier(), block.position(), ts);
        if (block.mayBeACustomers()) {
            list.takeForACustomers(end.identifier());
        }
        return true;
    }

    private boolean hold(End a, End b, Statement.OfHold hold) {
        if (!a.exists() || !b.exists() || a.edgeTo(b) != Edges.ABSENT) {
            return false;
        }
        PairStore pairs = new PairStore(decision);
        PairRecord before = pairs.read(a, b);
        // The ends list a partner by what it was when it came.
        pairs.remove(a, b, before);
        pairs.write(a, b, PairRecord.NEVER_SEEN, hold.record());
        if (hold.pieceIsAsLeft()) {
            End piece = a.kind == Kind.LOGIN || a.kind == Kind.EMAIL ? b : a;
            piece.profile().setVersion(hold.record().block());
        }
        if (before.state() == PairState.NONE) {
            var hubs = new HubWatch(decision.home());
            hubs.noteNewPartner(a, b.kind);
            hubs.noteNewPartner(b, a.kind);
        }
        return true;
    }
}
