package io.idgraph.cluster.home;

import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Commands.MoveGiantLine;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.state.GiantLine;
import io.idgraph.rpc.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Sets a tenant's {@link GiantLine} once it has a giant. Lowers a spread tenant's when its events keep changing large
 * profiles, and puts it back when the home runs short of heap, so that those profiles return to the slices.
 */
final class GiantThreshold {
    private static final double HEAP_SHARE_TO_LOWER = 0.5;
    private static final double HEAP_SHARE_TO_RAISE = 0.8;

    private final LeaderContext context;
    private final TenantRef tenant;
    private final Function<Command, CompletableFuture<?>> commit;
    private boolean underWay;

    GiantThreshold(LeaderContext context, TenantRef tenant, Function<Command, CompletableFuture<?>> commit) {
        this.context = context;
        this.tenant = tenant;
        this.commit = commit;
    }

    void look(HomeReplica home) {
        GiantLine line = home.rules().giantLine();
        int wanted = home.isWhole() ? line.size() : wantedSize(line);
        if ((wanted != line.size() || home.hasFirstGiant()) && !underWay) {
            underWay = true;
            var command = new MoveGiantLine(wanted).commandFor(tenant);
            Futures.whenDone(Futures.attempt(() -> commit.apply(command)), (_, _) -> underWay = false);
        }
    }

    private int wantedSize(GiantLine line) {
        int low = context.settings().lowGiantLine();
        long meanSize = line.takeMeanSizeSent(context.settings().epochEventsMax());
        double heapShare = context.capacity().heapShare();
        if (heapShare > HEAP_SHARE_TO_RAISE) {
            return Profile.GIANT_ABOVE;
        }
        return meanSize > low && heapShare < HEAP_SHARE_TO_LOWER ? low : line.size();
    }
}
