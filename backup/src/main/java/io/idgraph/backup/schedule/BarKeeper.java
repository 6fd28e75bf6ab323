package io.idgraph.backup.schedule;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.backup.archive.ArchivedBars;
import io.idgraph.backup.archive.ArchivedBars.Name;
import io.idgraph.backup.archive.Archives;
import io.idgraph.backup.archive.BarsChain;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.BarsPage;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.table.Keys;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Sweep;
import io.idgraph.wire.ByteWriter;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Archives each tenant's horizons and floors when a survey shows that they have changed, or an answer waits for them. What fails waits for the next survey. */
final class BarKeeper {
    static final long WAIT_MILLIS = 1_000;

    private static final int TENANTS_AT_ONCE = 16;

    private final BackupContext context;
    private final Archives.Destination destination;

    /** By lineage, the position through which the archive has every change. */
    private final Map<Long, Long> saved = new HashMap<>();

    /** By lineage, the position of the newest object. */
    private final Map<Long, Long> ends = new HashMap<>();

    /** By lineage, how far the next of the saves below must go. */
    private final Map<Long, Long> wanted = new HashMap<>();

    /** By lineage, the saves that erasures' answers wait for. */
    private final Map<Long, Awaited> awaited = new HashMap<>();

    private boolean isBusy;

    private record Awaited(long through, long deadline, CompletableFuture<Boolean> isSaved) {}

    BarKeeper(BackupContext context, Archives.Destination destination) {
        this.context = context;
        this.destination = destination;
    }

    /** The position up to which the archive has all the tenant's erasures and horizons. */
    long archivedTo(long lineage, LogSurvey.@Nullable Home home) {
        long through = saved.getOrDefault(lineage, 0L);
        return home != null && home.barsChangedAt() <= through ? home.position() : through;
    }

    Map<Long, Long> ends() {
        return Map.copyOf(ends);
    }

    long endOf(long lineage) {
        return ends.getOrDefault(lineage, 0L);
    }

    void update(LogSurvey survey) {
        if (isBusy) {
            return;
        }
        Map<TenantEntry, Long> changed = new LinkedHashMap<>();
        for (int id : survey.tenantsWithBars()) {
            TenantEntry tenant = context.directory().cachedTenant(id);
            LogSurvey.Home home = survey.homeOf(id);
            if (home != null
                    && tenant != null
                    && !tenant.isStandIn()
                    && home.barsChangedAt()
                            > saved.getOrDefault(tenant.lineage().id(), 0L)) {
                changed.put(tenant, home.barsChangedAt());
            }
        }
        isBusy = true;
        Futures.whenDone(
                Sweep.over(
                        changed.entrySet(),
                        TENANTS_AT_ONCE,
                        one -> save(one.getKey(), one.getValue()).exceptionally(_ -> null)),
                (_, _) -> isBusy = false);
    }

    /**
     * Whether the archive gets the changes up to a position soon. Erasures that come during a save share the next, and once
     * that is overdue none waits.
     */
    CompletableFuture<Boolean> await(TenantEntry tenant, long position) {
        long lineage = tenant.lineage().id();
        if (saved.getOrDefault(lineage, 0L) >= position) {
            return completedFuture(true);
        }
        Awaited running = awaited.get(lineage);
        if (running == null && awaited.size() == TENANTS_AT_ONCE) {
            return completedFuture(false);
        }
        wanted.merge(lineage, position, Math::max);
        Awaited save = running != null ? running : saveWanted(tenant);
        return Waits.until(context.loop(), save.deadline(), save.isSaved())
                .thenCompose(isSaved -> isSaved.orElse(false) && save.through() < position
                        ? await(tenant, position)
                        : completedFuture(isSaved.orElse(false)));
    }

    private Awaited saveWanted(TenantEntry tenant) {
        long lineage = tenant.lineage().id();
        long through = Objects.requireNonNull(wanted.remove(lineage));
        var begun = new Awaited(through, context.loop().millis() + WAIT_MILLIS, new CompletableFuture<>());
        awaited.put(lineage, begun);
        Futures.whenDone(save(tenant, through), (_, failure) -> {
            awaited.remove(lineage);
            begun.isSaved().complete(failure == null);
        });
        return begun;
    }

    /** Completes once the archive has every change up to a position that the home has reached. */
    CompletableFuture<Void> save(TenantEntry tenant, long through) {
        ArchivedBars folder = folderOf(tenant);
        return folder.chain()
                .thenCompose(chain -> fill(tenant, chain, through)
                        .thenCompose(_ -> folder.joinSmall(
                                        chain.names(), context.loop().random())
                                .exceptionally(Futures.fallingBackTo(() -> null))));
    }

    /** Reads all the tenant's objects, and gives what is wrong with them. The home replaces what is lost, if it can. */
    CompletableFuture<List<String>> check(TenantEntry tenant, LogSurvey.Home home) {
        ArchivedBars folder = folderOf(tenant);
        long promised = home.barsChangedAt() <= saved.getOrDefault(folder.lineage(), 0L) ? home.barsChangedAt() : 0;
        return folder.forEachLeft(0, _ -> completedFuture(null)).thenCompose(chain -> {
            List<String> flaws = chain.furthest() < promised
                    ? List.of("the archive lacks its removals up to position " + promised)
                    : chain.flawsAfter(0);
            long through = Math.max(home.barsChangedAt(), Math.min(chain.furthest(), home.position()));
            List<Name> replaced = chain.unreadable().keySet().stream()
                    .filter(name -> name.position() <= through)
                    .toList();
            return flaws.isEmpty() && replaced.isEmpty()
                    ? completedFuture(flaws)
                    : fill(tenant, chain, through)
                            .thenCompose(_ -> folder.delete(replaced))
                            .thenApply(_ -> flaws)
                            .exceptionally(Futures.fallingBackTo(() -> flaws));
        });
    }

    /** Starts where the folder's own record breaks off, so a gap is closed by the next save. */
    private CompletableFuture<Void> fill(TenantEntry tenant, BarsChain chain, long through) {
        long lineage = tenant.lineage().id();
        var copy = new Copy(tenant, chain, through);
        noteEnd(lineage, chain.furthest());
        if (chain.completeThrough() < chain.furthest()) {
            saved.put(lineage, chain.completeThrough());
        }
        return (copy.after >= through ? completedFuture(null) : copy.from(0, new ByteWriter()))
                .thenRun(() -> saved.merge(lineage, through, Math::max));
    }

    private void noteEnd(long lineage, long position) {
        if (position > 0) {
            ends.merge(lineage, position, Math::max);
        }
    }

    private ArchivedBars folderOf(TenantEntry tenant) {
        return new ArchivedBars(
                destination.archive(), destination.cluster(), tenant.lineage().id());
    }

    private final class Copy {
        private final long nonce = context.loop().random().nextLong();
        private final TenantEntry tenant;
        private final long after;
        private final long through;
        private final boolean closesGap;
        private int objects;

        Copy(TenantEntry tenant, BarsChain chain, long through) {
            this.tenant = tenant;
            this.through = through;
            after = chain.provenThrough();
            closesGap = after < chain.furthest();
        }

        CompletableFuture<Void> from(long key, ByteWriter pages) {
            return BarsPage.ask(
                            context.groups(), new Address(tenant.home(), tenant.id()), after, key, context.deadline())
                    .thenComposeAsync(page -> take(page, key == 0, pages), context.loop());
        }

        private CompletableFuture<Void> take(BarsPage page, boolean isFirst, ByteWriter pages) {
            if (isFirst && page.isEmpty() && !closesGap) {
                return completedFuture(null);
            }
            if (isFirst || !page.bars().floors().isEmpty()) {
                ArchivedBars.writePage(page.bars(), pages);
            }
            if (page.nextKey() == Keys.END) {
                return add(ArchivedBars.kindOf(pages), pages)
                        .thenRun(() -> noteEnd(tenant.lineage().id(), through));
            }
            return pages.size() < ArchivedBars.FULL_BYTES
                    ? from(page.nextKey(), pages)
                    : add(ArchivedBars.Kind.PART, pages).thenCompose(_ -> from(page.nextKey(), new ByteWriter()));
        }

        private CompletableFuture<Void> add(ArchivedBars.Kind kind, ByteWriter pages) {
            Name name = Name.unchained(through, kind, nonce).chained(after, objects++);
            return folderOf(tenant).add(name, pages);
        }
    }
}
