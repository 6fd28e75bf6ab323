package io.idgraph.backup.recovery;

import io.idgraph.backup.restore.Restores;
import io.idgraph.cluster.api.RecoveryProgress;
import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.api.RecoveryService;
import io.idgraph.cluster.api.RemainsPage;
import io.idgraph.cluster.api.RestoreProgress;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.cluster.state.Address;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.GroupCalls;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;

/** Takes a gateway's calls to the nodes that recover and restore tenants. */
public record RecoveryCalls(GroupCalls groups, Directory directory, Restores restores) implements RecoveryService {
    @Override
    public CompletableFuture<RecoveryProgress> recover(TenantEntry tenant, RecoveryRequest request, long deadline) {
        return Recoveries.ask(groups, tenant, request, deadline);
    }

    @Override
    public CompletableFuture<SortedMap<Integer, Long>> remains(TenantEntry tenant, long deadline) {
        return RemainingEvents.shards(groups, directory, tenant, deadline);
    }

    @Override
    public CompletableFuture<RemainsPage> remains(Address address, RemainsPage.Cursor from, long deadline) {
        return RemainingEvents.page(groups, address, from, deadline);
    }

    @Override
    public String beginRestore(RestoreRequest request) {
        return restores.begin(request);
    }

    @Override
    public CompletableFuture<RestoreProgress> restoreProgress(String id, int after, long deadline) {
        return restores.progress(id, after, deadline);
    }
}
