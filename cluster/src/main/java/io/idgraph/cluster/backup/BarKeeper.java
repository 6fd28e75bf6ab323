package io.idgraph.cluster.backup;

import io.idgraph.cluster.archive.ArchivedBars;
import io.idgraph.cluster.archive.Archives;
import io.idgraph.cluster.archive.Sweep;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.BarsPage;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.table.Keys;
import io.idgraph.rpc.Futures;
import io.idgraph.wire.ByteWriter;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Archives each tenant's horizons and floors when a survey shows that they have changed. What fails waits for the next survey. */
final class BarKeeper {
    private static final int TENANTS_AT_ONCE = 16;
    private static final int SAVES_PER_JOINING = 16;

    private final BackupContext context;
    private final Archives.Destination destination;

    /** By lineage, the position through which the archive has every change. */
    private final Map<Long, Long> saved = new HashMap<>();

    private boolean isBusy;

    BarKeeper(BackupContext context, Archives.Destination destination) {
        this.context = context;
        this.destination = destination;
    }

    /** The position up to which the archive has all the tenant's erasures and horizons. */
    long archivedTo(long lineage, LogSurvey.@Nullable Home home) {
        long through = saved.getOrDefault(lineage, 0L);
        return home != null && home.barsChangedAt() <= through ? home.position() : through;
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

    /** Completes once the archive has every change up to a position that the home has reached. */
    CompletableFuture<Void> save(TenantEntry tenant, long through) {
        var folder = new ArchivedBars(
                destination.archive(), destination.cluster(), tenant.lineage().id());
        RandomGenerator random = context.loop().random();
        return savedIn(folder)
                .thenCompose(after -> after >= through
                        ? CompletableFuture.completedFuture(null)
                        : new Copy(context, tenant, folder, after, through).from(0, new ByteWriter()))
                .thenRun(() -> saved.merge(folder.lineage(), through, Math::max))
                .thenCompose(_ -> random.nextInt(SAVES_PER_JOINING) == 0
                        ? folder.joinSmall(random)
                        : CompletableFuture.completedFuture(null));
    }

    private CompletableFuture<Long> savedIn(ArchivedBars folder) {
        Long known = saved.get(folder.lineage());
        return known != null ? CompletableFuture.completedFuture(known) : folder.completeThrough();
    }

    private record Copy(BackupContext context, TenantEntry tenant, ArchivedBars folder, long after, long through) {
        CompletableFuture<Void> from(long key, ByteWriter pages) {
            return BarsPage.ask(
                            context.groups(), new Address(tenant.home(), tenant.id()), after, key, context.deadline())
                    .thenComposeAsync(
                            page -> {
                                if (key == 0 && page.isEmpty()) {
                                    return CompletableFuture.completedFuture(null);
                                }
                                if (key == 0 || !page.bars().floors().isEmpty()) {
                                    ArchivedBars.writePage(page.bars(), pages);
                                }
                                if (page.nextKey() == Keys.END) {
                                    return folder.add(
                                            through,
                                            ArchivedBars.kindOf(pages),
                                            pages,
                                            context.loop().random());
                                }
                                return pages.size() < ArchivedBars.FULL_BYTES
                                        ? from(page.nextKey(), pages)
                                        : folder.add(
                                                        through,
                                                        ArchivedBars.Kind.PART,
                                                        pages,
                                                        context.loop().random())
                                                .thenCompose(_ -> from(page.nextKey(), new ByteWriter()));
                            },
                            context.loop());
        }
    }
}
