package io.idgraph.backup.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.backup.archive.ArchivedBars;
import io.idgraph.backup.archive.Archives;
import io.idgraph.backup.archive.OwnFolders;
import io.idgraph.backup.replay.LaterBars;
import io.idgraph.backup.snapshot.Patience;
import io.idgraph.cluster.api.Editions;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.history.LogSource;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.BarsPage;
import io.idgraph.cluster.state.CounterJump;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.Feature;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.Verdict;
import io.idgraph.graph.state.Tombstones;
import io.idgraph.graph.table.Keys;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.Sweep;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the horizons and floors of the positions that a recovery loses: in the archives, and at the home if that is left.
 * The prefix that it keeps is null for a tenant that is discarded.
 */
record RemainingBars(LeaderContext context, Patience patience, Archives archives, TenantEntry tenant) {
    /** Why some cannot be applied. */
    CompletableFuture<Optional<String>> flawAfter(
            @Nullable Prefix kept, @Nullable HomeRemains home, @Nullable ArchivedTenant archived) {
        long after = keptOf(kept, home);
        long known = home == null || verdict().isForked() ? after : Math.max(after, home.certainPosition());
        List<String> flaws = new ArrayList<>();
        if ((!verdict().isSound() && verdict().furthest() > after)
                || (!tenant.isListedAsLost() && mayLackFormer(kept, home))) {
            archives.setting().former().reversed().stream()
                    .filter(former -> former.sources().isEmpty())
                    .forEach(former -> flaws.add((former.holdsPurges() ? "the log in " : "") + "the former archive "
                            + former.url() + " is read only if you run idgraph backup set with it first"));
        }
        if (kept != null && mayHomeLackSome(kept, home)) {
            if (archived != null) {
                archived.doubtAboutErasures().ifPresent(flaws::add);
            } else if (!archives.setting().hasArchive()
                    && Feature.LOST_ERASURES_CONSENT.isOnAt(context.directory().level())) {
                flaws.add("its home has gone back, and there is no archive");
            }
        }
        return patience.with(this::presentFolders)
                .thenCompose(folders -> Sweep.over(
                        folders,
                        1,
                        folder -> patience.with(() -> folder.flawsAfter(after))
                                .thenAccept(flaws::addAll)
                                .thenCompose(_ -> patience.with(() -> folder.lostEndAfter(known)))
                                .thenAccept(flaw -> flaw.ifPresent(flaws::add))))
                .thenCompose(_ -> home != null && leavesForkFor(kept)
                        ? flawOfFork(home, after)
                        : completedFuture(Optional.<String>empty()))
                .thenApply(ofFork ->
                        ofFork.or(() -> flaws.stream().findFirst()).map("erased people may come back, since "::concat));
    }

    /** Whether the tenant had positions that its home no longer has. */
    boolean mayHomeLackSome(Prefix kept, @Nullable HomeRemains home) {
        Verdict verdict = verdict();
        return home == null
                || verdict.isForked()
                || verdict.doubt() != null
                || Math.max(home.asGivenOut(verdict.furthest()), kept instanceof Prefix.OfArchive ? kept.end() : 0)
                        > home.certainPosition();
    }

    /** Fails unless the archive's removals have all erasures up to this position, which the log cannot give at this level. */
    CompletableFuture<Void> requireThrough(long position) {
        if (position == 0) {
            return completedFuture(null);
        }
        var complete = new LongSummaryStatistics();
        return patience.with(this::presentFolders)
                .thenCompose(folders -> Sweep.over(
                        folders,
                        1,
                        folder -> patience.with(folder::completeThrough).thenAccept(complete::accept)))
                .thenRun(() -> {
                    if (complete.getMax() < position) {
                        throw new ServiceException(Failure.CONFLICT, Editions.ERASURES_ARE_LATER);
                    }
                });
    }

    private CompletableFuture<Optional<String>> flawOfFork(HomeRemains home, long kept) {
        return patience.with(() -> new HomeLog(context, tenant.id(), home).startFrom(parted(kept)))
                .thenApply(start -> Optional.of("its home's log is gone up to position " + start
                                + ", so its erasures until then miss the identifiers that only the archive has")
                        .filter(_ -> start > parted(kept)));
    }

    CompletableFuture<LaterBars> after(
            @Nullable Prefix kept, TenantEntry standIn, @Nullable HomeRemains home, boolean acceptsLostErasures) {
        long after = keptOf(kept, home);
        boolean isForked = verdict().isForked();
        var archivedTo = new LongSummaryStatistics();
        List<LaterBars.Source> sources = new ArrayList<>();
        List<LaterBars.Source> ofFork = new ArrayList<>();
        return folders(kept, home)
                .thenCompose(folders -> Sweep.over(
                        folders,
                        1,
                        folder -> patience.with(folder::lastPosition).thenAccept(last -> {
                            LaterBars.Source archived = acceptsLostErasures
                                    ? (since, taker) -> folder.forEachLeft(isForked ? 0 : since, taker)
                                            .thenAccept(_ -> {})
                                    : folder::forEach;
                            (isForked && (isOwn(folder) || isSinceRestore(last, after, home)) ? ofFork : sources)
                                    .add(archived);
                            archivedTo.accept(last);
                        })))
                .thenCompose(_ -> {
                    if (home != null && leavesForkFor(kept)) {
                        return erasuresOfFork(home, standIn, after).thenAccept(sources::add);
                    }
                    if (home != null && isForked) {
                        ofFork.add(allOf(home));
                    } else if (home != null) {
                        boolean isBehind = archivedTo.getMax() > home.certainPosition();
                        sources.add(isBehind ? 0 : sources.size(), allOf(home));
                    }
                    ofFork.forEach(
                            floors -> sources.add(new LaterBars.OtherHistory(changedSince(parted(after), floors))));
                    return completedFuture(null);
                })
                .thenApply(_ -> {
                    successors()
                            .forEach(next -> sources.add(
                                    (_, taker) -> at(() -> homeOf(next)).forEach(0, taker)));
                    return new LaterBars(
                            after,
                            sources,
                            LogSource.NONE,
                            false,
                            context.directory().roughMillis());
                });
    }

    private CompletableFuture<LaterBars.Source> erasuresOfFork(HomeRemains home, TenantEntry standIn, long kept) {
        var log = new HomeLog(context, tenant.id(), home);
        return ForkedErasures.read(patience, new Keys(tenant.seed()), log, at(home), parted(kept))
                .thenApply(fork -> fork.onto(at(() -> homeOf(standIn)), kept));
    }

    /** The kept history has the earlier floors too, and may have lifted their suppressions since. */
    private static LaterBars.Source changedSince(long parted, LaterBars.Source otherHistory) {
        return (after, taker) -> otherHistory.forEach(
                after,
                page -> taker.apply(new Tombstones(
                        page.horizons(),
                        page.floors().stream()
                                .filter(floor -> floor.changedAt() > parted)
                                .toList())));
    }

    private boolean leavesForkFor(@Nullable Prefix kept) {
        return verdict().isForked() && kept instanceof Prefix.OfArchive archived && archived.tail() == null;
    }

    private long parted(long kept) {
        return Math.clamp(verdict().partedAt().orElseThrow(), 0, kept);
    }

    /** Whether the folder of a forked tenant has its home's history, and not the other. */
    private boolean isOwn(ArchivedBars folder) {
        BackupSetting setting = archives.setting();
        return folder.cluster() == setting.cluster() || !folder.archive().url().equals(setting.url());
    }

    /** An earlier folder has it too, if its last removal follows a cold restore that the kept history has not been through. */
    private boolean isSinceRestore(long removal, long kept, @Nullable HomeRemains home) {
        return (home == null || removal <= home.certainPosition())
                && context.directory().censuses().coldEras().stream()
                        .anyMatch(era -> CounterJump.eraOf(kept) < era && era <= CounterJump.eraOf(removal));
    }

    /** Oldest first. */
    private CompletableFuture<List<ArchivedBars>> folders(@Nullable Prefix kept, @Nullable HomeRemains home) {
        CompletableFuture<List<ArchivedBars>> ofFormer = mayLackFormer(kept, home)
                ? patience.with(() ->
                                FormerRemovals.find(archives, tenant, verdict().furthest()))
                        .thenApply(FormerRemovals::folders)
                : completedFuture(List.of());
        return ofFormer.thenCompose(former -> patience.with(this::presentFolders)
                .thenApply(present ->
                        Stream.concat(former.stream(), present.stream()).toList()));
    }

    /** Whether a former archive may have removals that neither the prefix nor the home has. */
    private boolean mayLackFormer(@Nullable Prefix kept, @Nullable HomeRemains home) {
        Verdict verdict = verdict();
        if (verdict.isForked()) {
            return home == null || !leavesForkFor(kept);
        }
        return kept instanceof Prefix.OfArchive
                ? verdict.furthest() > kept.rank()
                : home == null || verdict.doubt() != null || verdict.furthest() > keptOf(kept, home);
    }

    private CompletableFuture<List<ArchivedBars>> presentFolders() {
        if (!archives.setting().hasArchive()) {
            return completedFuture(List.of());
        }
        return OwnFolders.read(archives, context.directory().backups()).thenApply(own -> own.removalsOf(tenant));
    }

    private Verdict verdict() {
        return Objects.requireNonNullElse(context.directory().censuses().verdictOn(tenant.id()), Verdict.NONE);
    }

    /** Entries that a loss has left in doubt have positions beyond the lost ones. */
    private static long keptOf(@Nullable Prefix kept, @Nullable HomeRemains home) {
        long position = kept == null ? 0 : kept.end();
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

    /** Its history may be another, whose positions say nothing. A floor that is there already does nothing. */
    private LaterBars.Source allOf(HomeRemains home) {
        return (_, taker) -> at(home).forEach(0, taker);
    }

    private LaterBars.Source at(HomeRemains home) {
        return at(() -> new Address(home.shard(), tenant.id()));
    }

    private LaterBars.Source at(Supplier<Address> home) {
        return (after, taker) -> BarsPage.forEach(
                context.loop(),
                key -> patience.with(() -> BarsPage.ask(context.groups(), home.get(), after, key, context.deadline())),
                0,
                taker);
    }
}
