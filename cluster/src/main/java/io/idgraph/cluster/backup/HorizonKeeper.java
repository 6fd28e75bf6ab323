package io.idgraph.cluster.backup;

import io.idgraph.cluster.archive.ArchivedHorizons;
import io.idgraph.cluster.archive.Archives.Destination;
import io.idgraph.cluster.archive.Sweep;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.state.Horizons;
import io.idgraph.rpc.Futures;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Archives each tenant's horizons when a survey shows that they have risen. What fails waits for the next survey. */
final class HorizonKeeper {
    private final BackupContext context;
    private final Destination destination;
    private final Map<Long, Horizons> savedByLineage = new HashMap<>();
    private boolean isBusy;

    HorizonKeeper(BackupContext context, Destination destination) {
        this.context = context;
        this.destination = destination;
    }

    void update(LogSurvey survey) {
        if (isBusy) {
            return;
        }
        Map<Long, Horizons> risen = new LinkedHashMap<>();
        for (TenantEntry tenant : context.catalog().tenants()) {
            LogSurvey.Home home = survey.homeOf(tenant.id());
            long lineage = tenant.lineage().id();
            if (home != null && !home.horizons().equals(savedByLineage.getOrDefault(lineage, Horizons.NONE))) {
                risen.put(lineage, home.horizons());
            }
        }
        isBusy = true;
        Futures.whenDone(
                Sweep.over(risen.entrySet(), one -> save(one.getKey(), one.getValue())), (_, _) -> isBusy = false);
    }

    private CompletableFuture<?> save(long lineage, Horizons horizons) {
        return new ArchivedHorizons(destination.archive(), destination.cluster(), lineage)
                .save(horizons, context.loop().random())
                .thenRun(() -> savedByLineage.put(lineage, horizons))
                .exceptionally(_ -> null);
    }
}
