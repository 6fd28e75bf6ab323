package io.idgraph.cluster.backup;

import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Loop;
import io.idgraph.platform.Problem;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Tells the operator of a restore whose client has gone, since its records hold memory that nobody can use. */
public final class StalledRestores {
    private static final long PERIOD_MILLIS = 120_000;

    private final Directory directory;
    private final Shards shards;
    private Set<Progress> lastSeen = Set.of();
    private List<Progress> stalled = List.of();

    private record Progress(int tenant, String name, long epoch) {}

    public StalledRestores(Loop loop, Directory directory, Shards shards) {
        this.directory = directory;
        this.shards = shards;
        loop.every(PERIOD_MILLIS, this::look);
    }

    public List<Problem> problems() {
        return stalled.stream()
                .filter(restore -> !directory.hasEnded(restore.tenant()))
                .map(restore -> new Problem(
                        "restore_stalled",
                        "the restore of %s has stopped, and holds memory. Run it again, or: idgraph restore --abandon -t %s"
                                .formatted(restore.name(), restore.name())))
                .distinct()
                .toList();
    }

    private void look() {
        Set<Progress> seen = new LinkedHashSet<>();
        for (Shard shard : shards.all()) {
            for (TenantReplica tenant : shard.tenants()) {
                TenantEntry entry = directory.cachedTenant(tenant.ref().id());
                if (entry != null && entry.isStandIn() && tenant.slice().epoch() > 0) {
                    seen.add(new Progress(
                            entry.id(), entry.clientName(), tenant.slice().epoch()));
                }
            }
        }
        stalled = seen.stream().filter(lastSeen::contains).toList();
        lastSeen = seen;
    }
}
