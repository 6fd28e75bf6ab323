package io.idgraph.control.node;

import io.idgraph.control.api.Deletion;
import io.idgraph.control.api.Deletions;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.DeletionChanges;
import io.idgraph.control.catalog.SettingDates;
import io.idgraph.control.catalog.TenantRecord;
import io.idgraph.control.message.ControlRequest;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** See {@link Deletions}. */
record LocalDeletions(Loop loop, CatalogCopy copy, ControlLink link) implements Deletions {
    /** Kept back from a request's time, so that it is answered with what is known by then. */
    private static final long ANSWER_MILLIS = 200;

    static ServiceException nameHeldBack(String name) {
        return new ServiceException(
                Failure.UNAVAILABLE,
                "a shard that does not answer may still serve the deleted tenant " + name
                        + ", so its name is not free yet; see idgraph status");
    }

    @Override
    public Collection<Deletion> all() {
        return copy.catalog().deleted().all();
    }

    @Override
    public boolean covers(int tenant, long seed) {
        return copy.catalog().isDeleted(tenant, seed);
    }

    @Override
    public boolean coversLineage(long lineage) {
        return copy.catalog().deleted().coversLineage(lineage);
    }

    @Override
    public int eraOf(String name) {
        return copy.catalog().deleted().eraOf(name);
    }

    @Override
    public List<TenantEntry> keptCopiesOf(int tenant) {
        TenantRecord listed = copy.catalog().tenant(tenant);
        return listed == null
                ? List.of()
                : new DeletionChanges(copy.catalog())
                        .keptCopiesOf(listed.entry().lineage());
    }

    @Override
    public CompletableFuture<List<String>> commit(List<Deletion> deletions, long deadline) {
        return commitAndSpread(
                deadline, deletions.stream().map(Change.TenantDeleted::new).toArray(Change[]::new));
    }

    @Override
    public CompletableFuture<List<String>> commit(Deletion deletion, long sentAt, long deadline) {
        Change change = new Change.TenantDeleted(deletion);
        return commitAndSpread(deadline, new Change.Dated(SettingDates.deletionOf(deletion.tenant()), sentAt, change));
    }

    @Override
    public long sentAt(int tenant) {
        return copy.catalog().settingDates().of(SettingDates.deletionOf(tenant));
    }

    @Override
    public long lastSentAt(String name) {
        List<Integer> former = copy.catalog().deleted().numbersOf(name);
        return former.isEmpty() ? 0 : sentAt(former.getLast());
    }

    private CompletableFuture<List<String>> commitAndSpread(long deadline, Change... changes) {
        return link.commit(deadline, changes)
                .thenCompose(_ -> link.spread(
                        Stream.concat(link.members().stream(), copy.catalog().unconfirmedLeavers().stream())
                                .toList(),
                        ControlRequest.CATCH_UP,
                        _ -> {},
                        Math.min(loop.millis() + ControlLink.SPREAD_MILLIS, deadline - ANSWER_MILLIS)));
    }
}
