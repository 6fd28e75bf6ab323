package io.idgraph.cluster.home;

import io.idgraph.cluster.shard.HomeReplica;
import io.idgraph.cluster.shard.Outbox;
import io.idgraph.cluster.shard.TenantRef;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Delivers one tenant's epochs in order, starting with all that an earlier leader may have left owing. */
final class Courier {
    private static final long NONE = 0;

    private final HomeContext context;
    private final int shard;
    private final TenantRef tenant;
    private final Set<Integer> fullShards = new TreeSet<>();
    private CompletableFuture<Void> allButLast = CompletableFuture.completedFuture(null);
    private CompletableFuture<Void> all = allButLast;
    private long begunEpoch = NONE;
    private long deliveredEpoch = NONE;

    Courier(HomeContext context, int shard, TenantRef tenant) {
        this.context = context;
        this.shard = shard;
        this.tenant = tenant;
    }

    /** Completes once every slice has every epoch so far. */
    CompletableFuture<Void> deliver(HomeReplica home) {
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
        deliver(home);
        return allButLast;
    }

    /** Every slice has this epoch, and perhaps later ones. */
    long deliveredEpoch() {
        return deliveredEpoch;
    }

    boolean hasFailed() {
        return all.isCompletedExceptionally();
    }

    boolean isFull(int target) {
        return fullShards.contains(target);
    }

    boolean anySliceIsFull(HomeReplica home) {
        return !fullShards.isEmpty()
                && home.view().placement().shards().stream().anyMatch(this::isFull);
    }

    /** Nothing is delivered to a full shard, so it has to be asked whether it still is. */
    void recheckFullShards() {
        for (int target : List.copyOf(fullShards)) {
            context.capacity().ask(target).thenAccept(full -> {
                if (!full) {
                    fullShards.remove(target);
                }
            });
        }
    }

    private CompletableFuture<Void> send(Outbox outbox) {
        return new Delivery(context).send(shard, tenant, outbox).thenAccept(full -> {
            fullShards.addAll(full);
            deliveredEpoch = outbox.epoch();
        });
    }
}
