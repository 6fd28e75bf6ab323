package io.idgraph.cluster.recovery;

import io.idgraph.cluster.archive.Archive;
import io.idgraph.cluster.archive.ArchivedBars;
import io.idgraph.cluster.archive.Archives;
import io.idgraph.cluster.archive.Registers;
import io.idgraph.cluster.archive.Sweep;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.history.LogSource;
import io.idgraph.cluster.replay.LaterBars;
import io.idgraph.cluster.snapshot.Patience;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.BarsPage;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.state.Bars;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the horizons and floors of the positions that a recovery loses: in the archive, and at the home if that is left. */
record RemainingBars(LeaderContext context, Patience patience, Archives archives, TenantEntry tenant) {
    CompletableFuture<LaterBars> after(long position, @Nullable HomeRemains home) {
        // Entries that a loss has left in doubt have positions beyond the lost ones.
        long after = home == null || home.unearned() == 0 ? position : Math.min(position, home.certainPosition());
        var archivedTo = new LongSummaryStatistics();
        List<LaterBars.Source> sources = new ArrayList<>();
        return patience.with(this::folders)
                .thenCompose(folders -> Sweep.over(
                        folders,
                        1,
                        folder -> patience.with(folder::lastPosition).thenAccept(last -> {
                            sources.add(folder::forEach);
                            archivedTo.accept(last);
                        })))
                .thenApply(_ -> {
                    if (home != null) {
                        boolean isBehind = archivedTo.getMax() > home.certainPosition();
                        sources.add(isBehind ? 0 : sources.size(), (since, taker) -> fromHome(home, since, taker));
                    }
                    return new LaterBars(
                            after, sources, LogSource.NONE, context.directory().roughMillis());
                });
    }

    private CompletableFuture<List<ArchivedBars>> folders() {
        if (!archives.setting().hasArchive()) {
            return CompletableFuture.completedFuture(List.of());
        }
        Archive archive = archives.open(archives.setting().url());
        long own =
                context.directory().backups().ownClusters().stream().findFirst().orElse(0L);
        return Registers.read(archive).thenApply(all -> all.barsFor(archive, own, tenant.name(), tenant.lineage()));
    }

    private CompletableFuture<Void> fromHome(HomeRemains home, long after, Function<Bars, CompletableFuture<?>> taker) {
        var address = new Address(home.shard(), tenant.id());
        return BarsPage.forEach(
                context.loop(),
                key -> patience.with(() -> BarsPage.ask(context.groups(), address, after, key, context.deadline())),
                0,
                taker);
    }
}
