package io.idgraph.cluster.api;

import io.idgraph.cluster.state.Address;
import io.idgraph.control.api.TenantEntry;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;

/** The calls that a gateway hands to the module {@code backup}, which lies above it. {@link IdentityService} describes each. */
public interface RecoveryService {
    CompletableFuture<RecoveryProgress> recover(TenantEntry tenant, RecoveryRequest request, long deadline);

    CompletableFuture<SortedMap<Integer, Long>> remains(TenantEntry tenant, long deadline);

    CompletableFuture<RemainsPage> remains(Address address, RemainsPage.Cursor from, long deadline);

    String beginRestore(RestoreRequest request);

    CompletableFuture<RestoreProgress> restoreProgress(String id, int after, long deadline);
}
