package io.idgraph.backup.restore;

import io.idgraph.backup.archive.ArchivedBars;
import io.idgraph.backup.replay.LaterBars;
import io.idgraph.backup.snapshot.Patience;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.BarsPage;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.state.Tombstones;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.Sweep;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The removals of a restore's source that lives on in this cluster, as far as the archive lacks them.
 *
 * @param archived the folders that the restore applies first
 * @param onLoss is told if the home does not answer, and throws unless the operator accepts a copy without them
 */
record LiveSource(
        LeaderContext context,
        Patience patience,
        TenantEntry tenant,
        List<ArchivedBars> archived,
        Consumer<String> onLoss)
        implements LaterBars.Source {
    /** A home that has gone back must not lift a later suppression, so it is asked only for what follows the archive's. */
    @Override
    public CompletableFuture<Void> forEach(long after, Function<Tombstones, CompletableFuture<?>> taker) {
        var applied = new LongAccumulator(Math::max, after);
        return Sweep.over(
                        archived.stream().filter(this::isOwn).toList(),
                        1,
                        folder -> patience.with(folder::completeThrough).thenAccept(applied::accumulate))
                .thenCompose(_ -> BarsPage.forEach(context.loop(), key -> page(applied.get(), key), 0, taker));
    }

    private boolean isOwn(ArchivedBars folder) {
        return folder.lineage() == tenant.lineage().id()
                && context.directory().backups().ownClusters().contains(folder.cluster());
    }

    private CompletableFuture<BarsPage> page(long after, long key) {
        return patience.with(() -> ask(after, key)).exceptionally(thrown -> {
            onLoss.accept(tenant.name()
                    + " could not be asked for its latest erasures: "
                    + ServiceException.of(thrown).getMessage());
            return BarsPage.NONE;
        });
    }

    private CompletableFuture<BarsPage> ask(long after, long key) {
        int home = home();
        return BarsPage.ask(context.groups(), new Address(home, tenant.id()), after, key, context.deadline())
                .exceptionallyCompose(thrown -> ServiceException.of(thrown).failure() == Failure.UNKNOWN_TENANT
                        ? noneIfLostFrom(home)
                        : CompletableFuture.failedFuture(thrown));
    }

    private CompletableFuture<BarsPage> noneIfLostFrom(int shard) {
        return context.directory().refresh(context.deadline()).thenApply(_ -> {
            if (home() != shard) {
                throw new ServiceException(Failure.UNAVAILABLE, "it is moving to another shard");
            }
            return BarsPage.NONE;
        });
    }

    private int home() {
        TenantEntry now = context.directory().cachedTenant(tenant.id());
        if (now == null) {
            throw new ServiceException(Failure.CONFLICT, "it was deleted or recovered meanwhile");
        }
        return now.home();
    }
}
