package io.idgraph.backup.purge;

import io.idgraph.backup.purge.PurgeMessages.AwaitRewrites;
import io.idgraph.backup.purge.PurgeMessages.PurgeShard;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.control.api.Directory;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A shard leader's part in a {@link Wave}. */
public record ShardPurges(Shards shards, Calls calls, LeaderContext context) {

    public void serve() {
        calls.serve(Method.PURGE_SHARD, (_, in) -> {
            var request = PurgeShard.read(in);
            return purge(shards.leader(request.shard()), request.orders());
        });
        calls.serve(Method.AWAIT_REWRITES, (_, in) -> {
            var request = AwaitRewrites.read(in);
            return haveRewritten(shards.leader(request.shard()), request.rewrites());
        });
    }

    /** A shard without any of the tenants takes part too, since its nodes' logs may have entries of replicas that have left. */
    private CompletableFuture<ByteWriter> purge(Shard shard, List<Wave.Order> orders) {
        // The replica may have been loaded anew by then.
        return context.directory()
                .refresh(context.deadline())
                .thenCompose(_ -> purgeNow(shards.leader(shard.id()), orders));
    }

    private CompletableFuture<ByteWriter> purgeNow(Shard shard, List<Wave.Order> orders) {
        return shard.group()
                .readBarrier()
                .thenRun(() -> requireAllFreed(shard))
                .thenCompose(_ -> Futures.all(
                        orders.stream().map(order -> purge(shard, order)).toList()))
                .thenCompose(_ -> shard.orderRewrite())
                .thenApply(rewrites -> new ByteWriter().varint(rewrites));
    }

    /** A tenant's earlier records, from before a recovery, have its values too. */
    private void requireAllFreed(Shard shard) {
        if (!hasFreedAll(shard, context.directory())) {
            throw new ServiceException(Failure.CONFLICT, "shard " + shard.id() + " has yet to free a tenant");
        }
    }

    static boolean hasFreedAll(Shard shard, Directory directory) {
        return shard.tenants().stream()
                .allMatch(tenant -> tenant.isDropped()
                        || !directory.isReplaced(tenant.ref().id(), tenant.ref().seed()));
    }

    private static CompletableFuture<?> purge(Shard shard, Wave.Order order) {
        TenantReplica tenant = shard.tenant(order.tenant());
        return tenant == null
                ? CompletableFuture.completedFuture(null)
                : shard.propose(Command.of(
                        Command.Kind.PURGE, tenant.ref(), order.reach().writeTo(new ByteWriter())));
    }

    private CompletableFuture<ByteWriter> haveRewritten(Shard shard, long rewrites) {
        return shard.group().readBarrier().thenCompose(_ -> {
            if (shard.rewrites() < rewrites) {
                throw new ServiceException(Failure.OVERTAKEN, "shard " + shard.id() + " has lost the purge");
            }
            List<CompletableFuture<Boolean>> answers = shard.group().members().stream()
                    .map(node -> calls.call(
                                    node, Method.ASK_REWRITES, new ByteWriter().varint(shard.id()), Wave.ASK_MILLIS)
                            .thenApply(reply -> reply.varint() >= rewrites)
                            .exceptionally(Futures.fallingBackTo(() -> false)))
                    .toList();
            return Futures.all(answers)
                    .thenApply(_ -> new ByteWriter().bool(answers.stream().allMatch(CompletableFuture::join)));
        });
    }
}
