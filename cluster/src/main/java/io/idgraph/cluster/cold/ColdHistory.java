package io.idgraph.cluster.cold;

import io.idgraph.cluster.cold.ColdFile.Slot;
import io.idgraph.cluster.history.History;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.HistoryRequest.Feed;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.platform.Disk;
import io.idgraph.platform.DiskFile;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The cold files of one of a shard's histories. It outlives the shard's replicas. One change of its files at a time. */
final class ColdHistory {
    private static final int RUN_BYTES_WANTED = 128 << 10;
    private static final int PAGE_BYTES_WANTED = 1 << 20;
    private static final int RUNS_PER_PAGE_MAX = 32;

    final int shardId;
    final Feed feed;
    private final Disk disk;
    private final NavigableMap<Long, ColdFile> files = new TreeMap<>();
    private final Int2ObjectMap<TenantRuns> tenants = new Int2ObjectLinkedOpenHashMap<>();
    private long lastNumber;

    /** Rises when a run turns out to be unreadable. */
    int damages;

    ColdHistory(Disk disk, int shardId, Feed feed) {
        this.disk = disk;
        this.shardId = shardId;
        this.feed = feed;
    }

    Collection<ColdFile> files() {
        return files.values();
    }

    @Nullable
    ColdFile file(long number) {
        return files.get(number);
    }

    Collection<TenantRuns> tenants() {
        return tenants.values();
    }

    void add(ColdFile file) {
        lastNumber = Math.max(lastNumber, file.name.number());
        files.put(file.name.number(), file);
        file.slots.forEach(slot -> runsOf(slot.run.tenant()).add(slot));
    }

    /** The earliest position after which the replica has all of the tenant's records, in its blocks or here. */
    long start(Shard shard, int tenant) {
        History hot = shard.histories().of(feed);
        long dropped = hot.droppedThrough().get(tenant);
        return dropped == 0
                ? 0
                : Math.min(
                        dropped,
                        Math.max(
                                hot.barredThrough(tenant),
                                checkedRunsOf(shard, tenant).startBefore(dropped)));
    }

    /** Whether another replica's run has records that this one should have, and has not. */
    boolean lacks(Shard shard, Run run) {
        History hot = shard.histories().of(feed);
        if (!isTrue(shard, run)) {
            return false;
        }
        TenantRuns own = checkedRunsOf(shard, run.tenant());
        // What lies before a run is never filed again, though the blocks may still have it.
        long due = Math.max(hot.droppedThrough().get(run.tenant()), own.filedThrough());
        return !own.covers(Math.max(run.after(), hot.barredThrough(run.tenant())), Math.min(run.through(), due));
    }

    /** As {@link History#page}, for a position from the {@link #start} on. */
    CompletableFuture<Void> page(int tenant, long after, long through, long bytesWanted, ByteWriter out) {
        return fill(
                tenant, after, through, out.size() + Math.min(bytesWanted, PAGE_BYTES_WANTED), RUNS_PER_PAGE_MAX, out);
    }

    private CompletableFuture<Void> fill(
            int tenant, long after, long through, long sizeWanted, int runsLeft, ByteWriter out) {
        Slot slot = runsOf(tenant).following(after);
        if (slot == null) {
            return CompletableFuture.completedFuture(null);
        }
        Run run = slot.run;
        int wipes = slot.file.wipes;
        return disk.offLoop(() -> ColdFile.load(disk, slot, run)).thenCompose(loaded -> {
            if (loaded.isEmpty() || loaded.get().run().after() > after) {
                if (slot.isLive && wipes == slot.file.wipes && wipes % 2 == 0) {
                    runsOf(tenant).remove(slot);
                    damages++;
                }
                throw ServiceException.tryOtherNode();
            }
            for (ByteReader in = loaded.get().records(); in.hasMore(); ) {
                var record = HistoryRecord.read(in);
                if (after < record.lastPosition() && record.lastPosition() <= through) {
                    record.writeTo(out);
                }
            }
            return run.through() >= through || out.size() >= sizeWanted || runsLeft == 1
                    ? CompletableFuture.completedFuture(null)
                    : fill(tenant, run.through(), through, sizeWanted, runsLeft - 1, out);
        });
    }

    /** Sorts the oldest blocks' records by tenant, into a new file. */
    CompletableFuture<Void> fileOldest(Shard shard, long nowMillis) {
        History hot = shard.histories().of(feed);
        Int2ObjectMap<FileDraft> open = new Int2ObjectOpenHashMap<>();
        List<FileDraft> drafts = new ArrayList<>();
        return hot.fileOldest(
                record -> {
                    int tenant = record.tenant();
                    FileDraft draft = open.get(tenant);
                    if (draft == null || draft.records.size() >= RUN_BYTES_WANTED) {
                        long after = Math.max(
                                hot.droppedThrough().get(tenant),
                                draft == null ? checkedRunsOf(shard, tenant).filedThrough() : draft.through);
                        TenantReplica replica = shard.tenantInAnyState(tenant);
                        if (replica == null || record.lastPosition() <= after) {
                            return;
                        }
                        draft = new FileDraft(replica.ref(), after);
                        open.put(tenant, draft);
                        drafts.add(draft);
                        draft.add(feed.after(record, after));
                    } else {
                        draft.add(record);
                    }
                },
                () -> drafts.isEmpty()
                        ? CompletableFuture.completedFuture(null)
                        : write(
                                        nowMillis,
                                        () -> drafts.stream()
                                                .map(FileDraft::finish)
                                                .toList())
                                .thenAccept(this::add));
    }

    /** Keeps these runs of another replica's file. */
    CompletableFuture<Void> adopt(Shard shard, ColdFile theirs, List<Slot> wanted, byte[] content) {
        Int2LongMap bars = new Int2LongOpenHashMap();
        wanted.forEach(
                slot -> bars.put(slot.run.tenant(), shard.histories().of(feed).barredThrough(slot.run.tenant())));
        return write(
                        theirs.filedMillis,
                        () -> ColdFile.loadAll(wanted, content).stream()
                                .filter(one ->
                                        one.run().through() > bars.get(one.run().tenant()))
                                .map(one -> one.after(bars.get(one.run().tenant()), feed))
                                .toList())
                .thenAccept(this::add);
    }

    /** Replaces the file by one with only the runs that are served. If there is no room even for that, the runs must go. */
    CompletableFuture<?> compact(ColdFile file) {
        return copyServedRuns(file, Map.of()).handle((_, _) -> file).thenCompose(this::delete);
    }

    /** Serves them from a new file, each without what it has through its bar. */
    private CompletableFuture<Void> copyServedRuns(ColdFile file, Map<Slot, Long> bars) {
        List<Slot> live = file.slots.stream().filter(slot -> slot.isLive).toList();
        List<Slot> wanted = live.stream()
                .filter(slot -> bars.getOrDefault(slot, 0L) < slot.run.through())
                .toList();
        return write(
                        file.filedMillis,
                        () -> wanted.stream()
                                .flatMap(slot -> ColdFile.load(disk, slot, slot.run)
                                        .map(run -> run.after(bars.getOrDefault(slot, 0L), feed))
                                        .stream())
                                .toList())
                .thenAccept(smaller -> {
                    live.forEach(slot -> runsOf(slot.run.tenant()).remove(slot));
                    add(smaller);
                    damages += wanted.size() - smaller.slots.size();
                });
    }

    CompletableFuture<?> delete(ColdFile file) {
        file.slots.forEach(slot -> runsOf(slot.run.tenant()).remove(slot));
        return disk.offLoop(() -> {
                    disk.delete(file.name.text());
                    return file;
                })
                .thenCompose(_ -> disk.syncDirectory())
                .thenRun(() -> files.remove(file.name.number()));
    }

    /**
     * Overwrites the runs that are barred, which costs nothing for their neighbours'. A file with a run that is only partly
     * barred is replaced, since a power loss could tear that run on all replicas at once.
     */
    CompletableFuture<?> wipe(Shard shard, ColdFile file) {
        Map<Slot, Long> bars = new LinkedHashMap<>();
        for (Slot slot : file.slots) {
            long bar = Math.min(slot.run.through(), shard.histories().of(feed).barredThrough(slot.run.tenant()));
            if (bar > slot.run.after()) {
                bars.put(slot, bar);
            }
        }
        if (bars.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        if (bars.entrySet().stream()
                .anyMatch(bar ->
                        bar.getKey().isLive && bar.getValue() < bar.getKey().run.through())) {
            return copyServedRuns(file, bars).thenCompose(_ -> delete(file));
        }
        file.wipes++;
        return disk.offLoop(() -> disk.open(file.name.text()))
                .thenCompose(open -> disk.offLoop(() -> {
                            for (Slot slot : bars.keySet()) {
                                ColdFile.wipe(open, slot);
                            }
                            return open;
                        })
                        .thenCompose(DiskFile::sync)
                        .whenComplete((_, _) -> open.close()))
                .whenComplete((_, _) -> file.wipes++)
                .thenRun(() -> bars.keySet().forEach(slot -> {
                    runsOf(slot.run.tenant()).remove(slot);
                    slot.run = new Run(slot.run.tenant(), slot.run.seed(), slot.run.through(), slot.run.through());
                }));
    }

    private CompletableFuture<ColdFile> write(long filedMillis, Disk.Blocking<List<Run.Loaded>> runs) {
        return ColdFile.write(disk, new ColdFile.Name(shardId, feed, ++lastNumber), filedMillis, runs);
    }

    private TenantRuns runsOf(int tenant) {
        return tenants.computeIfAbsent(tenant, (int _) -> new TenantRuns());
    }

    private TenantRuns checkedRunsOf(Shard shard, int tenant) {
        TenantRuns runs = runsOf(tenant);
        Run newest = runs.newest();
        if (newest != null && !isTrue(shard, newest)) {
            runs.clear();
        }
        return runs;
    }

    /** The files stay when a shard goes back, and may then have what it has lost. */
    private static boolean isTrue(Shard shard, Run run) {
        TenantReplica tenant = shard.tenantInAnyState(run.tenant());
        HomeReplica home = tenant == null ? null : tenant.ownership().active();
        return (tenant == null || tenant.ref().seed() == run.seed()) && (home == null || !home.hasLost(run.through()));
    }

    private static final class FileDraft {
        final ByteWriter records = new ByteWriter();
        final TenantRef tenant;
        final long after;
        long through;

        FileDraft(TenantRef tenant, long after) {
            this.tenant = tenant;
            this.after = after;
        }

        void add(HistoryRecord record) {
            record.writeTo(records);
            through = record.lastPosition();
        }

        Run.Loaded finish() {
            return new Run.Loaded(new Run(tenant.id(), tenant.seed(), after, through), records.reader());
        }
    }
}
