package io.idgraph.backup.restore;

import io.idgraph.backup.restore.RestoreMessages.KeepStandIns;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.control.api.StandIns;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.replication.Group;
import io.idgraph.replication.Replicas;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Has the control leader give up a restore's stand-in once no node says that it is building it. */
final class AbandonedRestores {
    private static final long PERIOD_MILLIS = 3_000;
    private static final int SILENT_PERIODS_MAX = 10;

    private final LeaderContext context;
    private final Replicas replicas;

    /** By lineage. Periods are counted, so that a pause of this node ends nothing. */
    private Map<Long, Integer> silentPeriods = new HashMap<>();

    AbandonedRestores(LeaderContext context, Replicas replicas) {
        this.context = context;
        this.replicas = replicas;
    }

    /** @param building gives the lineages of this node's own */
    void start(Calls calls, Supplier<List<Long>> building) {
        calls.serve(Method.KEEP_STAND_INS, (_, in) -> {
            GroupCalls.requireLeader(replicas.group(ShardEntry.CONTROL_GROUP));
            KeepStandIns.read(in).lineages().forEach(silentPeriods::remove);
            return CompletableFuture.completedFuture(new ByteWriter());
        });
        context.loop().every(PERIOD_MILLIS, () -> {
            announce(building.get());
            look();
        });
    }

    private void announce(List<Long> lineages) {
        if (!lineages.isEmpty()) {
            var request = new KeepStandIns(lineages).encode();
            Futures.detach(context.groups()
                    .toLeader(ShardEntry.CONTROL_GROUP, Method.KEEP_STAND_INS, request, context.deadline()));
        }
    }

    private void look() {
        Map<Long, Integer> before = silentPeriods;
        silentPeriods = new HashMap<>();
        Group control = replicas.group(ShardEntry.CONTROL_GROUP);
        if (control == null || !control.isLeader()) {
            return;
        }
        StandIns standIns = context.directory().standIns();
        for (TenantEntry standIn : standIns.ofRestores()) {
            int periods = before.getOrDefault(standIn.lineage().id(), 0) + 1;
            silentPeriods.put(standIn.lineage().id(), periods);
            if (periods > SILENT_PERIODS_MAX) {
                Futures.detach(standIns.giveUp(standIn, context.deadline()));
            }
        }
    }
}
