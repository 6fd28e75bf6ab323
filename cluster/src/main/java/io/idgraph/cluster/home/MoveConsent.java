package io.idgraph.cluster.home;

import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.graph.placement.RangeMove;
import io.idgraph.rpc.Futures;
import java.util.List;

/**
 * Asks a shard before any of a tenant is moved there. A move cannot be undone once it is committed, and the tenant would
 * wait for as long as the shard is dead. The asking goes on beside the writes.
 */
final class MoveConsent {
    private static final long LASTS_MILLIS = 1_000;
    private static final long RENEW_AFTER_MILLIS = 100;

    private final LeaderContext context;
    private final int tenant;
    private final Runnable onGiven;
    private Answer last = new Answer(-1, -1, false, 0);
    private boolean asking;

    private record Answer(int from, int to, boolean hasRoom, long millis) {}

    /** {@code onGiven} hears when a move that had to wait may go ahead. */
    MoveConsent(LeaderContext context, int tenant, Runnable onGiven) {
        this.context = context;
        this.tenant = tenant;
        this.onGiven = onGiven;
    }

    boolean allows(RangeMove move) {
        return allows(move.from(), move.to(), true);
    }

    /** A home follows its data however full that has made the shard. */
    boolean allowsHandover(int from, int to) {
        return allows(from, to, false);
    }

    private boolean allows(int from, int to, boolean needsRoom) {
        boolean allowed = isAnswered(from, to, LASTS_MILLIS) && (last.hasRoom() || !needsRoom);
        if (!asking && !isAnswered(from, to, RENEW_AFTER_MILLIS)) {
            asking = true;
            // A node that has both shards gains nothing, so it may be full.
            List<String> giving = context.directory().nodesOf(from);
            var asked =
                    context.capacity().ask(to, tenant, giving, context.loop().millis() + LASTS_MILLIS);
            Futures.whenDone(asked, context.loop(), (room, unanswered) -> {
                asking = false;
                if (unanswered == null) {
                    last = new Answer(
                            from, to, room.forCopies() > 0, context.loop().millis());
                    if (!allowed && (last.hasRoom() || !needsRoom)) {
                        onGiven.run();
                    }
                }
            });
        }
        return allowed;
    }

    private boolean isAnswered(int from, int to, long withinMillis) {
        return last.from() == from && last.to() == to && context.loop().millis() - last.millis() < withinMillis;
    }
}
