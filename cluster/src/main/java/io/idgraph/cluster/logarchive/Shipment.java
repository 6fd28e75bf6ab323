package io.idgraph.cluster.logarchive;

import io.idgraph.cluster.archive.Archives;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.history.ArchiveMarks;
import io.idgraph.cluster.history.History;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes the oldest unarchived records of one shard to the archive as one object, and then commits that they are there. */
final class Shipment {
    private static final int BYTES_WANTED = 4 << 20;

    private final LeaderContext context;
    private final Shard shard;
    private final Archives.Destination destination;
    private final Arrivals arrivals;
    private final History log;
    private final ArchiveMarks marks;
    /** By tenant, for those that have got further. */
    private final SortedMap<Integer, ArchiveMarks.Span> spans = new TreeMap<>();
    /** By tenant. Empty for one whose records must wait. */
    private final Map<Integer, Optional<TenantEntry>> entries = new HashMap<>();

    private final SortedMap<Integer, LogObject.Owner> owners = new TreeMap<>();
    private final ByteWriter records = new ByteWriter();

    Shipment(LeaderContext context, Shard shard, Archives.Destination destination, Arrivals arrivals) {
        this.arrivals = arrivals;
        this.context = context;
        this.shard = shard;
        this.destination = destination;
        log = shard.histories().log();
        marks = shard.histories().archived();
    }

    /** Gives whether the object was full, so that more may be waiting. */
    CompletableFuture<Boolean> send() {
        return gather().thenCompose(_ -> upload())
                .thenCompose(objects -> spans.isEmpty()
                        ? CompletableFuture.completedFuture(null)
                        : shard.propose(new ArchiveMarks.Update(destination.cluster(), objects, false, spans.values())))
                .thenApply(_ -> records.size() >= BYTES_WANTED);
    }

    private CompletableFuture<Void> gather() {
        CompletableFuture<ByteReader> block = records.size() < BYTES_WANTED ? log.readUnarchived(this::reached) : null;
        if (block == null) {
            log.droppedThrough().forEach(this::noteDropped);
            return CompletableFuture.completedFuture(null);
        }
        return block.thenCompose(read -> {
            while (read.hasMore()) {
                add(HistoryRecord.read(read));
            }
            return gather();
        });
    }

    /** Gives how many objects the shard has then written. */
    private CompletableFuture<Long> upload() {
        if (!marks.isCounted()) {
            throw ServiceException.tryOtherNode();
        }
        long sequence = marks.objectsUnder(destination.cluster());
        if (owners.isEmpty()) {
            return CompletableFuture.completedFuture(sequence);
        }
        var name = new LogObjectName(
                destination.cluster(),
                shard.id(),
                context.directory().roughMillis(),
                sequence,
                context.loop().random().nextInt());
        return destination
                .archive()
                .put(name.text(), new LogObject(owners, records.reader()).encode())
                .thenApply(_ -> sequence + 1);
    }

    private void add(HistoryRecord record) {
        int tenant = record.tenant();
        if (record.lastPosition() <= reached(tenant)) {
            return;
        }
        TenantEntry entry = entryOf(tenant).orElse(null);
        if (entry == null || record.link().isNone()) {
            spans.put(tenant, new ArchiveMarks.Span(tenant, record.lastPosition(), record.lastPosition()));
            return;
        }
        HistoryRecord unsent = LogEntry.part(record, spanOf(tenant).through(), Long.MAX_VALUE);
        HomeReplica home = homeOf(tenant);
        ArchiveMarks.Span before = spanOf(tenant);
        Arrivals.Verdict verdict = unsent.follows() == before.through()
                ? Arrivals.Verdict.UNBROKEN
                : afterMove(tenant, home, unsent.follows());
        if (verdict == Arrivals.Verdict.WAIT) {
            entries.put(tenant, Optional.empty());
            return;
        }
        boolean isUnbroken = verdict == Arrivals.Verdict.UNBROKEN;
        spans.put(
                tenant,
                new ArchiveMarks.Span(tenant, isUnbroken ? before.from() : unsent.follows(), record.lastPosition()));
        owners.put(
                tenant,
                new LogObject.Owner(tenant, entry.lineage().id(), record.lastPosition(), repairedBefore(home, record)));
        unsent.writeTo(records);
    }

    /** Of homes that passed the tenant on without an entry, the first has the records. */
    private Arrivals.Verdict afterMove(int tenant, @Nullable HomeReplica home, long position) {
        return Stream.ofNullable(home)
                .flatMap(here -> here.formerHomes().stream())
                .filter(former -> former.throughPosition() == position)
                .findFirst()
                .filter(former -> former.shard() != shard.id())
                .map(former -> arrivals.after(tenant, former, destination.cluster()))
                .orElse(Arrivals.Verdict.BROKEN);
    }

    /** Known only at the home's newest record, since a later one may be the repair. */
    private static long repairedBefore(@Nullable HomeReplica home, HistoryRecord record) {
        return home != null && home.rules().position() == record.lastPosition()
                ? Math.min(home.rules().repairs().earliestSplit(), record.lastPosition() + 1)
                : 0;
    }

    private void noteDropped(int tenant, long position) {
        if (position > reached(tenant)) {
            spans.put(tenant, new ArchiveMarks.Span(tenant, position, position));
        }
    }

    private ArchiveMarks.Span spanOf(int tenant) {
        return Objects.requireNonNullElseGet(spans.get(tenant), () -> marks.spanOf(tenant));
    }

    /** The records of a tenant that has been replaced count as done, and are left out. */
    private long reached(int tenant) {
        return entryOf(tenant).isPresent() || isDropped(tenant) ? spanOf(tenant).through() : Long.MAX_VALUE;
    }

    private Optional<TenantEntry> entryOf(int tenant) {
        return entries.computeIfAbsent(
                tenant,
                _ -> Optional.ofNullable(context.directory().cachedTenant(tenant))
                        .filter(this::mayShip));
    }

    /**
     * A home that has gone back and is set aside may have run uncertain entries after its leap. In the archive they would
     * pass for the newest history, and hide the longer one that is there.
     */
    private boolean mayShip(TenantEntry entry) {
        TenantReplica here = shard.tenantInAnyState(entry.id());
        HomeReplica home = homeOf(entry.id());
        return here != null
                && here.ref().seed() == entry.seed()
                && !(here.whySetAside() != null && home != null && home.hasPendingLeap());
    }

    private boolean isDropped(int tenant) {
        TenantReplica here = shard.tenantInAnyState(tenant);
        return here != null && here.isDropped();
    }

    private @Nullable HomeReplica homeOf(int tenant) {
        TenantReplica here = shard.tenantInAnyState(tenant);
        return here == null ? null : here.ownership().active();
    }
}
