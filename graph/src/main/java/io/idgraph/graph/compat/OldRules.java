package io.idgraph.graph.compat;

import io.idgraph.graph.draft.Decision;
import io.idgraph.graph.draft.Rulebook;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.state.Home;
import io.idgraph.wire.MalformedException;

/** Applies the events of a tenant that is under one of the first three editions. */
public final class OldRules implements Rulebook {
    private final Decision decision;
    private final Linker linker;
    private final Cutter cutter;

    public OldRules(Decision decision) {
        this.decision = decision;
        linker = new Linker(decision);
        cutter = new Cutter(decision);
    }

    @Override
    public void apply(EventCursor event) {
        if (event.is(Flags.STATED)) {
            new Restater(decision).apply(event.event());
            return;
        }
        switch (event.op()) {
            case LINK, RELEASE, RETRY -> linker.apply(event);
            case UNLINK -> cutter.unlink(event.ts());
            case BLOCK -> cutter.block(event.ts());
            case UNBLOCK -> unblock(event);
            default ->
                throw new MalformedException(
                        "no earlier edition has the op " + event.op().text());
        }
    }

    private void unblock(EventCursor event) {
        Home home = decision.home();
        long upgradedAt = home.policy().timeOfUndatedState(event.ts(), event.is(Flags.RECEIVED));
        boolean anyStale = false;
        for (int i = 0; i < decision.workspace().endCount(); i++) {
            anyStale |= !home.blocklist().lift(decision.workspace().end(i).identifier(), event.ts(), upgradedAt);
        }
        decision.outcomes().add(anyStale ? Status.STALE : Status.APPLIED);
    }
}
