package io.idgraph.cluster.quota;

import io.idgraph.cluster.quota.QuotaMessages.ReportLookupRanges;
import io.idgraph.cluster.quota.QuotaMessages.ReportLookups;
import io.idgraph.cluster.quota.QuotaMessages.TenantLookups;
import io.idgraph.cluster.quota.QuotaMessages.TenantRange;
import io.idgraph.cluster.state.CountedLookups;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.Feature;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;

/** Counts the lookups that one loop's clients make, and reports them to each home's {@link LookupLedger} until that has them. */
final class LookupCounters {
    private static final long REPORT_MILLIS = 3_000;

    private final Loop loop;
    private final GroupCalls groups;
    private final Directory directory;
    private final Map<Integer, Counter> counters = new ConcurrentHashMap<>();

    private final long reporter;

    /** The tenants with lookups that their homes may lack. Guarded by this object. */
    private final IntSet unreported = new IntLinkedOpenHashSet();

    /** It is the number itself, to spare each lookup a cache miss. */
    @SuppressWarnings("serial")
    private final class Counter extends AtomicLong implements IntConsumer {
        private final int tenant;

        // The lookups that have been reported, and are not known to be counted. Only for the loop.
        private long first;
        private long pending;
        private boolean hasNumbers;

        Counter(int tenant) {
            this.tenant = tenant;
        }

        @Override
        public void accept(int lookups) {
            if (lookups > 0 && getAndAdd(lookups) == 0) {
                reportLater(tenant);
            }
        }

        void takeNew() {
            if (!hasNumbers) {
                hasNumbers = true;
                first = loop.random().nextLong();
            }
            pending += getAndSet(0);
        }

        void forgetBefore(long number) {
            long counted = Math.clamp(number - first, 0, pending);
            first += counted;
            pending -= counted;
        }
    }

    LookupCounters(Loop loop, GroupCalls groups, Directory directory, String localNode) {
        reporter = KeyHash.of(localNode).first();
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
        boolean isNumbered = Feature.NUMBERED_LOOKUPS.isOnAt(directory.level());
        Map<Integer, List<TenantRange>> byShard = new TreeMap<>();
        CompletableFuture<Void> written = ShortTasks.forEach(loop, takeUnreported(), tenant -> {
            Counter counter = counterOf(tenant);
            counter.takeNew();
            TenantEntry entry = directory.cachedTenant(tenant);
            if (entry != null && counter.pending > 0) {
                byShard.computeIfAbsent(entry.home(), _ -> new ArrayList<>())
                        .add(new TenantRange(
                                tenant, new CountedLookups.Range(reporter, counter.first, counter.pending)));
                if (isNumbered) {
                    reportLater(tenant);
                } else {
                    counter.pending = 0;
                }
            }
        });
        Futures.onSuccess(written, _ -> byShard.forEach(isNumbered ? this::send : this::sendUnnumbered));
    }

    private void send(int shard, List<TenantRange> ranges) {
        ByteWriter report = new ReportLookupRanges(shard, ranges).encode();
        Futures.detach(groups.toLeader(shard, Method.REPORT_LOOKUP_RANGES, report, loop.millis() + REPORT_MILLIS)
                .thenAccept(reply -> ranges.forEach(sent ->
                        counterOf(sent.tenant()).forgetBefore(sent.range().first() + reply.varint()))));
    }

    /** It is lost if no leader answers soon, since a later copy could count twice. */
    private void sendUnnumbered(int shard, List<TenantRange> ranges) {
        var report = new ReportLookups(
                shard,
                loop.random().nextLong(),
                ranges.stream()
                        .map(of -> new TenantLookups(of.tenant(), of.range().count()))
                        .toList());
        Futures.detach(groups.toLeader(
                shard, Method.REPORT_LOOKUPS, report.encode(), loop.millis() + LookupLedger.REPORT_MILLIS_MAX));
    }

    private Counter counterOf(int tenant) {
        return Objects.requireNonNull(counters.get(tenant));
    }
}
