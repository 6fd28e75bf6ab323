package io.idgraph.control.node;

import io.idgraph.control.api.CensusResult;
import io.idgraph.control.api.Censuses;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.OpenCensus;
import io.idgraph.control.api.Quota;
import io.idgraph.control.api.Rollback;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.Verdict;
import io.idgraph.control.catalog.ApiKeys;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.TenantRecord;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The censuses in this node's copy of the catalog. */
record LocalCensuses(CatalogCopy copy, ControlLink link, BooleanSupplier leadsControlGroup) implements Censuses {
    private static final int CHANGES_AT_ONCE_MAX = 2_000;

    @Override
    public @Nullable OpenCensus open() {
        return copy.catalog().losses().openCensus();
    }

    @Override
    public @Nullable Verdict verdictOn(int tenant) {
        return copy.catalog().losses().verdictOn(tenant);
    }

    @Override
    public CompletableFuture<Void> askFor(int shard, long deadline) {
        return copy.catalog().losses().censusCovers(shard)
                ? CompletableFuture.completedFuture(null)
                : link.commit(deadline, new Change.CensusAsked(shard));
    }

    @Override
    public boolean isTakenHere() {
        return leadsControlGroup.getAsBoolean();
    }

    @Override
    public List<TenantEntry> listed() {
        return copy.catalog().tenants().stream()
                .map(TenantRecord::entry)
                .sorted(Comparator.comparingInt(TenantEntry::id))
                .toList();
    }

    @Override
    public OptionalLong restoredVersion() {
        long version = copy.catalog().losses().versionAtLoss();
        return version == 0 ? OptionalLong.empty() : OptionalLong.of(version);
    }

    @Override
    public List<Long> coldEras() {
        return copy.catalog().losses().eras().cold();
    }

    @Override
    public long highestEraClaimed() {
        return copy.catalog().losses().eras().highestClaimed();
    }

    @Override
    public CompletableFuture<Void> noteClaim(long era, long deadline) {
        return link.commit(deadline, new Change.EraClaimed(era));
    }

    @Override
    public CompletableFuture<Void> noteFork(int tenant, Verdict verdict, long deadline) {
        return link.commit(deadline, new Change.ForkFound(tenant, verdict));
    }

    @Override
    public CompletableFuture<Void> noteRollback(Rollback rollback, long deadline) {
        return link.commit(deadline, new Change.RollbackFound(rollback));
    }

    @Override
    public CompletableFuture<Void> takeBack(List<KeyEntry> keys, Map<Integer, Quota> quotas, long deadline) {
        if (!copy.catalog().losses().holdsAllTenants()) {
            return ServiceException.failed(Failure.UNAVAILABLE, "another node has ended the census");
        }
        ApiKeys known = copy.catalog().keys();
        List<List<Change>> batches = Stream.<Change>concat(
                        keys.stream()
                                .filter(key -> key.fitsLevel(copy.catalog().level()))
                                .filter(key -> known.find(key.hash()) == null && known.findRevoked(key.id()) == null)
                                .map(Change.KeyCreated::new),
                        quotas.entrySet().stream().map(quota -> new Change.QuotaSet(quota.getKey(), quota.getValue())))
                .gather(Gatherers.windowFixed(CHANGES_AT_ONCE_MAX))
                .toList();
        CompletableFuture<Void> committed = CompletableFuture.completedFuture(null);
        for (List<Change> batch : batches) {
            committed = committed.thenCompose(_ -> link.commit(deadline, batch.toArray(Change[]::new)));
        }
        return committed;
    }

    @Override
    public CompletableFuture<Void> end(CensusResult result, long deadline) {
        return link.commit(deadline, new Change.CensusEnded(result)).thenRun(() -> {
            if (copy.catalog().losses().lastCensusEnded() != result.number()) {
                throw new ServiceException(Failure.UNAVAILABLE, "the census has been extended");
            }
        });
    }
}
