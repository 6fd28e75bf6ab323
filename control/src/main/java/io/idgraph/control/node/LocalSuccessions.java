package io.idgraph.control.node;

import io.idgraph.control.api.Successions;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.TenantRecord;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The successions in this node's copy of the catalog, and among what that has lost. */
record LocalSuccessions(CatalogCopy copy, ControlLink link) implements Successions {
    @Override
    public List<Succession> undecided() {
        return copy.heldNames().successions().stream()
                .flatMap(lost -> Stream.ofNullable(copy.catalog().tenant(lost.inPlaceOf()))
                        .map(listed ->
                                new Succession(listed.entry(), lost.tenant().entry())))
                .toList();
    }

    @Override
    public boolean holds(int tenant) {
        return copy.heldNames().contains(tenant);
    }

    @Override
    public void release(Succession succession) {
        copy.heldNames().release(succession.successor().id());
    }

    @Override
    public CompletableFuture<Void> recall(
            Succession succession, int home, int homeMoves, List<Integer> slices, long deadline) {
        if (copy.catalog().group(home) == null) {
            return ServiceException.failed(Failure.UNAVAILABLE, "shard " + home + " is not listed again yet");
        }
        return copy.heldNames().successions().stream()
                .filter(lost ->
                        HeldNames.successorOf(lost) == succession.successor().id())
                .findFirst()
                .map(lost -> link.commit(
                        deadline,
                        new Change.TenantRecalled(
                                lost.tenant().foundAt(home, homeMoves, slices),
                                succession.predecessor().id())))
                .orElse(CompletableFuture.completedFuture(null));
    }

    @Override
    public CompletableFuture<Void> giveUp(Succession succession, long deadline) {
        release(succession); // The predecessor need not wait for the control group.
        TenantEntry successor = succession.successor();
        return link.commit(deadline, new Change.TenantGivenUp(successor.id(), successor.seed()));
    }

    @Override
    public List<Integer> formerTenantsOf(TenantEntry tenant) {
        return copy.catalog().formerTenants().withSeed(tenant.seed());
    }

    @Override
    public boolean isFormer(int id, long seed) {
        return copy.catalog().formerTenants().contains(id, seed);
    }

    @Override
    public @Nullable TenantEntry heirOf(long seed) {
        return copy.catalog().tenants().stream()
                .map(TenantRecord::entry)
                .filter(tenant -> tenant.seed() == seed && !tenant.isStandIn())
                .findFirst()
                .orElse(null);
    }

    @Override
    public CompletableFuture<Void> reinstate(
            int former, TenantEntry heir, int home, int homeMoves, List<Integer> slices, long deadline) {
        TenantRecord listed = copy.catalog().tenant(heir.id());
        if (listed == null) {
            return CompletableFuture.completedFuture(null);
        }
        var entry = new TenantEntry(former, heir.name(), heir.seed(), heir.lineage(), home, home, slices);
        var tenant = new TenantRecord(entry, listed.partitions(), homeMoves);
        var reinstated = new Change.TenantReinstated(tenant, heir.id());
        // One that 0.3.0 replaced must first become a former tenant.
        return isFormer(former, heir.seed())
                ? link.commit(deadline, reinstated)
                : link.commit(deadline, new Change.TenantGivenUp(former, heir.seed()), reinstated);
    }
}
