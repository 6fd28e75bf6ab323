package io.idgraph.cluster.recovery;

import io.idgraph.cluster.archive.ArchivedBars;
import io.idgraph.cluster.archive.Archives;
import io.idgraph.cluster.archive.OwnFolders;
import io.idgraph.cluster.archive.Sweep;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.history.LogSource;
import io.idgraph.cluster.replay.LaterBars;
import io.idgraph.cluster.snapshot.Patience;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.BarsPage;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.Verdict;
import io.idgraph.graph.state.Bars;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the horizons and floors of the positions that a recovery loses: in the archive, and at the home if that is left. */
record RemainingBars(LeaderContext context, Patience patience, Archives archives, TenantEntry tenant) {
    /** Why some of the archive's cannot be applied. */
    CompletableFuture<Optional<String>> flawAfter(long position, @Nullable HomeRemains home) {
        List<String> flaws = new ArrayList<>();
        Verdict verdict = context.directory().censuses().verdictOn(tenant.id());
        if (verdict != null && !verdict.isSound() && verdict.furthest() > keptOf(position, home)) {
            archives.setting().former().reversed().stream()
                    .filter(former -> former.sources().isEmpty())
                    .map(BackupSetting.Former::url)
                    .forEach(url -> flaws.add(
                            "the former archive " + url + " is read only if you run idgraph backup set with it first"));
        }
        return patience.with(this::folders)
                .thenCompose(folders -> Sweep.over(
                        folders,
                        1,
                        folder -> patience.with(() -> folder.flawsAfter(keptOf(position, home)))
                                .thenAccept(flaws::addAll)))
                .thenApply(_ -> flaws.stream().findFirst().map("erased people may come back, since "::concat));
    }

    CompletableFuture<LaterBars> after(long position, @Nullable HomeRemains home, boolean acceptsLoss) {
        long after = keptOf(position, home);
        Verdict verdict = context.directory().censuses().verdictOn(tenant.id());
        boolean isForked = verdict != null && verdict.isForked();
        var archivedTo = new LongSummaryStatistics();
        List<LaterBars.Source> sources = new ArrayList<>();
        return patience.with(this::folders)
                .thenCompose(folders -> Sweep.over(
                        folders,
                        1,
                        folder -> patience.with(folder::lastPosition).thenAccept(last -> {
                            LaterBars.Source archived = acceptsLoss
                                    ? (since, taker) -> folder.forEachLeft(isForked ? 0 : since, taker)
                                            .thenAccept(_ -> {})
                                    : folder::forEach;
                            boolean isOfFork = isForked
                                    && folder.cluster() == archives.setting().cluster();
                            sources.add(isOfFork ? new LaterBars.OtherHistory(archived) : archived);
                            archivedTo.accept(last);
                        })))
                .thenApply(_ -> {
                    if (home != null) {
                        boolean isBehind = archivedTo.getMax() > home.certainPosition();
                        LaterBars.Source own =
                                (_, taker) -> fromHome(() -> new Address(home.shard(), tenant.id()), taker);
                        if (isForked) {
                            sources.add(new LaterBars.OtherHistory(own));
                        } else {
                            sources.add(isBehind ? 0 : sources.size(), own);
                        }
                    }
                    successors().forEach(next -> sources.add((_, taker) -> fromHome(() -> homeOf(next), taker)));
                    return new LaterBars(
                            after,
                            sources,
                            LogSource.NONE,
                            false,
                            context.directory().roughMillis());
                });
    }

    private CompletableFuture<List<ArchivedBars>> folders() {
        if (!archives.setting().hasArchive()) {
            return CompletableFuture.completedFuture(List.of());
        }
        return OwnFolders.read(archives, context.directory().backups()).thenApply(own -> own.removalsOf(tenant));
    }

    /** Entries that a loss has left in doubt have positions beyond the lost ones. */
    private static long keptOf(long position, @Nullable HomeRemains home) {
        return home == null || home.unearned() == 0 ? position : Math.min(position, home.certainPosition());
    }

    /** The tenants that went on in the place of a kept copy. */
    private Stream<TenantEntry> successors() {
        return !tenant.isListedAsLost()
                ? Stream.empty()
                : context.directory().backups().tenants().stream()
                        .filter(other -> other.id() != tenant.id()
                                && tenant.lineage().descendsFrom(other.lineage().id()));
    }

    private Address homeOf(TenantEntry other) {
        return new Address(
                Objects.requireNonNullElse(context.directory().cachedTenant(other.id()), other)
                        .home(),
                other.id());
    }

    /** All of them, since its history may be another, whose positions say nothing. A floor that is there already does nothing. */
    private CompletableFuture<Void> fromHome(Supplier<Address> home, Function<Bars, CompletableFuture<?>> taker) {
        return BarsPage.forEach(
                context.loop(),
                key -> patience.with(() -> BarsPage.ask(context.groups(), home.get(), 0, key, context.deadline())),
                0,
                taker);
    }
}
