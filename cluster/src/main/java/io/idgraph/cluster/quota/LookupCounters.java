package io.idgraph.cluster.quota;

import io.idgraph.cluster.quota.QuotaMessages.ReportLookups;
import io.idgraph.cluster.quota.QuotaMessages.TenantLookups;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;

/** Counts the lookups that one loop's clients make, and reports them to each home's {@link LookupLedger}. */
final class LookupCounters {
    private static final long REPORT_MILLIS = 3_000;

    private final Loop loop;
    private final GroupCalls groups;
    private final Directory directory;
    private final Map<Integer, Counter> counters = new ConcurrentHashMap<>();

    /** The tenants whose counters are above 0. Guarded by this object. */
    private final IntArrayList unreported = new IntArrayList();

    /** It is the number itself, to spare each lookup a cache miss. */
    @SuppressWarnings("serial")
    private final class Counter extends AtomicLong implements IntConsumer {
        private final int tenant;

        Counter(int tenant) {
            this.tenant = tenant;
        }

        @Override
        public void accept(int lookups) {
            if (lookups > 0 && getAndAdd(lookups) == 0) {
                reportLater(tenant);
            }
        }
    }

    LookupCounters(Loop loop, GroupCalls groups, Directory directory) {
        this.loop = loop;
        this.groups = groups;
        this.directory = directory;
    }

    /** Any thread. */
    IntConsumer of(int tenant) {
        return counters.computeIfAbsent(tenant, Counter::new);
    }

    private synchronized void reportLater(int tenant) {
        if (unreported.isEmpty()) {
            loop.execute(() -> loop.schedule(REPORT_MILLIS, this::report));
        }
        unreported.add(tenant);
    }

    private synchronized int[] takeUnreported() {
        int[] tenants = unreported.toIntArray();
        unreported.clear();
        return tenants;
    }

    private void report() {
        Map<Integer, ReportLookups> byShard = new TreeMap<>();
        CompletableFuture<Void> written = ShortTasks.forEach(loop, takeUnreported(), tenant -> {
            long lookups = Objects.requireNonNull(counters.get(tenant)).getAndSet(0);
            TenantEntry entry = directory.cachedTenant(tenant);
            if (entry != null) {
                byShard.computeIfAbsent(
                                entry.home(),
                                shard -> new ReportLookups(shard, loop.random().nextLong(), new ArrayList<>()))
                        .counts()
                        .add(new TenantLookups(tenant, lookups));
            }
        });
        Futures.onSuccess(
                written,
                _ -> byShard.forEach((shard, report) -> Futures.detach(groups.toLeader(
                        shard,
                        Method.REPORT_LOOKUPS,
                        report.encode(),
                        loop.millis() + LookupLedger.REPORT_MILLIS_MAX))));
    }
}
