package io.idgraph.cluster.home;

import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.graph.query.LargestProfiles;
import io.idgraph.rpc.Futures;
import io.idgraph.wire.ByteWriter;
import java.util.concurrent.CompletableFuture;

/** Refills a tenant's list of its largest profiles once splits have drained it, by one page at each look. */
final class HotspotRefiller {
    private final TenantRef tenant;
    private final Sequencer sequencer;
    private boolean underWay;

    HotspotRefiller(TenantRef tenant, Sequencer sequencer) {
        this.tenant = tenant;
        this.sequencer = sequencer;
    }

    void look(HomeReplica home) {
        if (!underWay && home.rules().refillOfLargest().isDue()) {
            underWay = true;
            Futures.whenDone(
                    Futures.attempt(() -> sequencer.commitExclusively(this::nextPage)), (_, _) -> underWay = false);
        }
    }

    private CompletableFuture<Command> nextPage(HomeReplica home) {
        long fromKey = home.rules().refillOfLargest().nextKey();
        return sequencer
                .inquire(home, reads -> LargestProfiles.page(reads, fromKey))
                .thenApply(
                        page -> Command.of(Command.Kind.REFILL_LARGEST, tenant, new ByteWriter().add(page::writeTo)));
    }
}
