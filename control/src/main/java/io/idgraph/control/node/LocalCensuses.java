package io.idgraph.control.node;

import io.idgraph.control.api.CensusResult;
import io.idgraph.control.api.Censuses;
import io.idgraph.control.api.OpenCensus;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.Verdict;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.TenantRecord;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The censuses in this node's copy of the catalog. */
record LocalCensuses(CatalogCopy copy, ControlLink link, BooleanSupplier leadsControlGroup) implements Censuses {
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
    public CompletableFuture<Void> end(CensusResult result, long deadline) {
        return link.commit(deadline, new Change.CensusEnded(result)).thenRun(() -> {
            if (copy.catalog().losses().lastCensusEnded() != result.number()) {
                throw new ServiceException(Failure.UNAVAILABLE, "the census has been extended");
            }
        });
    }
}
