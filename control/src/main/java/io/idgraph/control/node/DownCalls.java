package io.idgraph.control.node;

import io.idgraph.control.message.Ask;
import io.idgraph.control.placement.Health;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;

/**
 * The control leader's calls to the members that are down. Those that return on a backup may know no running node, and
 * would reopen beside the cluster unless they heard of it within {@link CatalogGuide}'s wait.
 */
public final class DownCalls {
    private static final int TICKS_BETWEEN_ROUNDS = 10;

    /** Gets through 1,000 nodes in half of that wait. */
    private static final int CALLS_PER_TICK = 40;

    private static final long CALL_MILLIS = 1_000;

    private final Calls calls;
    private final CatalogCopy copy;
    private final ControlLink link;
    private final Heartbeats heartbeats;
    private final Queue<String> due = new ArrayDeque<>();
    private int ticksSinceRound;

    public DownCalls(Calls calls, CatalogCopy copy, ControlLink link, Heartbeats heartbeats) {
        this.calls = calls;
        this.copy = copy;
        this.link = link;
        this.heartbeats = heartbeats;
    }

    /** To be called ten times a second. */
    public void tick(boolean isLeading) {
        if (!isLeading) {
            due.clear();
            return;
        }
        if (++ticksSinceRound >= TICKS_BETWEEN_ROUNDS && due.isEmpty()) {
            ticksSinceRound = 0;
            Map<String, Health> health =
                    heartbeats.roster().observations(copy.catalog()).health();
            link.members().stream()
                    .filter(node -> health.get(node) == Health.DOWN || health.get(node) == Health.GONE)
                    .forEach(due::add);
        }
        for (int i = 0; i < CALLS_PER_TICK && !due.isEmpty(); i++) {
            // The callee fetches a newer catalog. Its reply is ignored, lest a backup that has reopened oust the
            // caller.
            Futures.detach(calls.call(
                    due.remove(),
                    Method.CONTROL,
                    Ask.CLOCK.request(copy.catalog().version()),
                    CALL_MILLIS));
        }
    }
}
