package io.idgraph.cluster.epoch;

import io.idgraph.cluster.admission.SliceRooms;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.Outbox;
import io.idgraph.rpc.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Delivers one tenant's epochs in order, starting with all that an earlier leader may have left owing. */
public final class EpochSender {
    private static final long NONE = 0;

    private final LeaderContext context;
    private final int shard;
    private final TenantReplica tenant;
    private final SliceRooms rooms;
    /** Of the last few epochs, newest first. Each completes when its epoch and all before it are delivered. */
    private final List<CompletableFuture<Void>> deliveries = new ArrayList<>();

    private CompletableFuture<Void> all = CompletableFuture.completedFuture(null);
    private long begunEpoch = NONE;
    private long deliveredEpoch = NONE;

    public EpochSender(LeaderContext context, int shard, TenantReplica tenant) {
        this.context = context;
        this.shard = shard;
        this.tenant = tenant;
        rooms = new SliceRooms(context.capacity(), tenant.ref().id());
    }

    /** Completes once every slice has every epoch so far. */
    public CompletableFuture<Void> deliver(HomeReplica home) {
        if (hasFailed()) {
            all = CompletableFuture.completedFuture(null);
            deliveries.clear();
            begunEpoch = deliveredEpoch;
        }
        for (Outbox outbox : home.recent().outboxes()) {
            if (outbox.epoch() > begunEpoch) {
                begunEpoch = outbox.epoch();
                all = send(home, outbox).thenAccept(low -> {
                    rooms.noteLow(low);
                    deliveredEpoch = Math.max(deliveredEpoch, outbox.epoch());
                });
                deliveries.addFirst(all);
            }
        }
        deliveries.removeIf(delivery -> delivery.state() == Future.State.SUCCESS);
        return all;
    }

    CompletableFuture<Void> deliverAllBut(int lastEpochs, HomeReplica home) {
        Futures.detach(deliver(home));
        if (lastEpochs >= deliveries.size()) {
            return CompletableFuture.completedFuture(null);
        }
        // After a failure nothing is sent again until the later ones have ended too.
        return deliveries.get(lastEpochs).isCompletedExceptionally() ? all : deliveries.get(lastEpochs);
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

    /** No range moves while an epoch is owed, so the placement is still the epoch's. */
    private CompletableFuture<List<Integer>> send(HomeReplica home, Outbox outbox) {
        var delivery = new Delivery(context);
        return outbox.lackedCopies() != null
                ? all.thenCombine(
                        delivery.complete(shard, tenant.ref(), home.view().placement(), outbox), (_, low) -> low)
                : all.thenCompose(_ -> delivery.send(shard, tenant.slice().has(outbox.epoch()), tenant.ref(), outbox));
    }
}
