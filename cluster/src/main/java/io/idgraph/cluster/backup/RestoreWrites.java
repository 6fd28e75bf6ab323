package io.idgraph.cluster.backup;

import io.idgraph.cluster.admission.Capacity;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Restored;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.cluster.transfer.Chunk;
import io.idgraph.cluster.transfer.ChunkReceiver;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** The shards' side of a restore. It turns away, in words for the operator, what is out of order or has no room. */
public record RestoreWrites(Shards shards, Capacity capacity) {
    public void serve(Calls calls) {
        calls.serve(Method.RESTORE_HOME, (_, in) -> take(Command.Kind.ADOPT, in, RestoreWrites::requireNextOfHome));
        calls.serve(
                Method.RESTORE_SLICE, (_, in) -> take(Command.Kind.WRITE_SET, in, RestoreWrites::requireNextOfSlice));
        calls.serve(
                Method.FINISH_RESTORE,
                (_, in) -> finish(shards.leader(in.smallVarint()), TenantRef.read(in), Restored.read(in)));
    }

    private CompletableFuture<ByteWriter> take(
            Command.Kind kind, ByteReader in, BiConsumer<Optional<TenantReplica>, Chunk> check) {
        Shard shard = shards.leader(in.smallVarint());
        var tenant = TenantRef.read(in);
        var command = Command.of(kind, tenant, in);
        var chunk = Chunk.read(in);
        return shard.latestIfAny(tenant.id())
                .thenCompose(here -> {
                    check.accept(here, chunk);
                    if (capacity.room(shard.id(), tenant.id(), true) <= 0) {
                        throw Capacity.outOfRoom();
                    }
                    return shard.propose(command);
                })
                .thenApply(_ -> new ByteWriter());
    }

    private static CompletableFuture<ByteWriter> finish(Shard shard, TenantRef ref, Restored restored) {
        return shard.latestIfAny(ref.id())
                .thenCompose(here -> {
                    requireNextOfHome(here, restored.homeEnd());
                    return shard.propose(
                            Command.of(Command.Kind.RESTORED, ref, new ByteWriter().add(restored::writeTo)));
                })
                .thenApply(_ -> new ByteWriter());
    }

    private static void requireNextOfHome(Optional<TenantReplica> here, Chunk chunk) {
        ChunkReceiver arrivals =
                here.map(tenant -> tenant.ownership().arrivals()).orElseGet(ChunkReceiver::new);
        if (here.isPresent() && arrivals.attempt() != chunk.attempt()) {
            throw new ServiceException(Failure.CONFLICT, "another restore under this name is running");
        }
        if (arrivals.wouldSkipSome(chunk)) {
            throw missingFrame();
        }
    }

    private static void requireNextOfSlice(Optional<TenantReplica> here, Chunk chunk) {
        if (chunk.serial() > here.map(tenant -> tenant.slice().epoch()).orElse(0L) + 1) {
            throw missingFrame();
        }
    }

    private static ServiceException missingFrame() {
        return BackupFrame.damaged("a frame is missing");
    }
}
