package io.idgraph.replication.log;

import io.idgraph.replication.ReplicationSettings;
import io.idgraph.replication.checkpoint.CheckpointFiles;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.World;
import java.util.concurrent.CompletableFuture;

/** Writes what the planned stop of release 0.5.1 left on a disk. */
public final class OldWords {
    private OldWords() {}

    /** For group 0 of a machine that is not running. */
    public static void leave(World world, Machine machine, String witness, long word) {
        var platform = machine.start();
        var store = new NodeStore(platform, ReplicationSettings.defaults());
        store.log().setHousekeeping((_, _) -> false);
        var synced = new CompletableFuture<Void>();
        store.recover(isSound -> CheckpointFiles.recover(platform.disk(), store, isSound), () -> {
            store.group(0).save();
            var record = store.log().record().constant(RecordKind.WORDS).i32(0);
            record.bool(true).string(witness).i64(word).bool(false).varint(0);
            store.log().afterSync(() -> synced.complete(null));
        });
        world.await(synced, 10_000);
        machine.kill();
    }
}
