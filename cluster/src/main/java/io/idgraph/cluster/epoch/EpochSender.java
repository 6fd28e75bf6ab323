package io.idgraph.cluster.epoch;

import io.idgraph.cluster.admission.SliceRooms;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.Outbox;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.rpc.Futures;
import java.util.concurrent.CompletableFuture;

/** Delivers one tenant's epochs in order, starting with all that an earlier leader may have left owing. */
public final class EpochSender {
    private static final long NONE = 0;

    private final LeaderContext context;
    private final Shard shard;
    private final TenantRef tenant;
    private final SliceRooms rooms;
    private CompletableFuture<Void> allButLast = CompletableFuture.completedFuture(null);
    private CompletableFuture<Void> all = allButLast;
    private long begunEpoch = NONE;
    private long deliveredEpoch = NONE;

    public EpochSender(LeaderContext context, Shard shard, TenantRef tenant) {
        this.context = context;
        this.shard = shard;
        this.tenant = tenant;
        rooms = new SliceRooms(context.capacity(), tenant.id());
    }

    /** Completes once every slice has every epoch so far. */
    public CompletableFuture<Void> deliver(HomeReplica home) {
        if (hasFailed()) {
            all = CompletableFuture.completedFuture(null);
            allButLast = all;
            begunEpoch = deliveredEpoch;
        }
        for (Outbox outbox : home.recent().outboxes()) {
            if (outbox.epoch() > begunEpoch) {
                begunEpoch = outbox.epoch();
                allButLast = all;
                all = all.thenCompose(_ -> send(outbox));
            }
        }
        return all;
    }

    CompletableFuture<Void> deliverAllButLast(HomeReplica home) {
        Futures.detach(deliver(home));
        return allButLast;
    }

    /** Every slice has this epoch, and perhaps later ones. */
    public long deliveredEpoch() {
        return deliveredEpoch;
    }

    /** A delivery that has completed may not be enough: another leader's epochs can have run while it waited. */
    public boolean owesNothing(HomeReplica home) {
        return home.recent().outboxes().stream().allMatch(outbox -> outbox.epoch() <= deliveredEpoch);
    }

    public boolean hasFailed() {
        return all.isCompletedExceptionally();
    }

    public SliceRooms rooms() {
        return rooms;
    }

    private CompletableFuture<Void> send(Outbox outbox) {
        shard.announceCommits();
        return new Delivery(context).send(shard.id(), tenant, outbox).thenAccept(low -> {
            rooms.noteLow(low);
            deliveredEpoch = outbox.epoch();
        });
    }
}
