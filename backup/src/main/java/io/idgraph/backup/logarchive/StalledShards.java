package io.idgraph.backup.logarchive;

import io.idgraph.backup.archive.Archives;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.rpc.Futures;
import java.util.HashSet;
import java.util.Set;

/** Archives what a shard had committed when it lost its majority. Otherwise its last seconds would wait for as long as it stalls. */
final class StalledShards {
    /** An election takes less. */
    private static final long STALLED_MILLIS = 3_000;

    private final LeaderContext context;
    private final Shards shards;
    private final Archives archives;

    /** Those whose last records this replica has sent, or is sending. */
    private final Set<Shard> sent = new HashSet<>();

    private int uploads;

    StalledShards(LeaderContext context, Shards shards, Archives archives) {
        this.context = context;
        this.shards = shards;
        this.archives = archives;
    }

    void tick() {
        sent.removeIf(shard -> !hasJustStalled(shard));
        for (Shard shard : shards.all()) {
            Archives.Destination destination = hasJustStalled(shard) ? archives.destination() : null;
            if (destination != null
                    && shard.histories().archived().cluster() == destination.cluster()
                    && uploads < LogArchiver.UPLOADS_MAX
                    && sent.add(shard)) {
                send(shard, destination);
            }
        }
    }

    private void send(Shard shard, Archives.Destination destination) {
        uploads++;
        var shipment = new Shipment(context, shard, destination, new Arrivals(context), 0);
        Futures.whenDone(
                Futures.attempt(() ->
                        shipment.sendWithoutLeader(() -> hasJustStalled(shard)).thenApply(_ -> true)),
                context.loop(),
                (_, failure) -> {
                    uploads--;
                    if (failure != null) {
                        sent.remove(shard);
                    }
                });
    }

    /** Later, the others may have given this replica up, and purged what it has. */
    private boolean hasJustStalled(Shard shard) {
        if (!shard.equals(shards.replicaIfAny(shard.id())) || shard.group().leader() != null) {
            return false;
        }
        long millis = shard.group().stalenessMillis();
        return millis >= STALLED_MILLIS && millis <= Shipment.UNCONFIRMED_MILLIS_MAX;
    }
}
