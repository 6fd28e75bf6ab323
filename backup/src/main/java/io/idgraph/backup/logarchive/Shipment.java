package io.idgraph.backup.logarchive;

import io.idgraph.backup.archive.Archives;
import io.idgraph.backup.archive.Fence;
import io.idgraph.backup.archive.HistoryMark;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.history.ArchiveMarks;
import io.idgraph.cluster.history.History;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.Verdict;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes the oldest unarchived records of one shard to the archive as one object, and then commits that they are there. */
final class Shipment {
    private static final int BYTES_WANTED = 4 << 20;
    static final long UNCONFIRMED_MILLIS_MAX = 20_000;

    private final LeaderContext context;
    private final Shard shard;
    private final Archives.Destination destination;
    private final Arrivals arrivals;
    private final long ledAtMillis;
    private final History log;
    private final ArchiveMarks marks;
    private final Int2ObjectMap<Sender> senders = new Int2ObjectLinkedOpenHashMap<>();
    private final ByteWriter records = new ByteWriter();

    /** @param ledAtMillis by the clock that dates objects, when this leader began its last shipment that succeeded */
    Shipment(
            LeaderContext context, Shard shard, Archives.Destination destination, Arrivals arrivals, long ledAtMillis) {
        this.ledAtMillis = ledAtMillis;
        this.arrivals = arrivals;
        this.context = context;
        this.shard = shard;
        this.destination = destination;
        log = shard.histories().log();
        marks = shard.histories().archived();
    }

    /** Gives whether the object was full, so that more may be waiting. */
    CompletableFuture<Boolean> send() {
        return gather().thenCompose(_ -> upload(this::confirmUnpurged))
                .thenCompose(this::commit)
                .thenApply(_ -> isFull());
    }

    /** For a replica whose shard has lost its leader. Nothing can be committed, so the next leader sends these again. */
    CompletableFuture<?> sendWithoutLeader(BooleanSupplier isStillAllowed) {
        return gather().thenCompose(_ -> upload(() -> !isStillAllowed.getAsBoolean() || hasPurgedRecords()
                ? CompletableFuture.failedFuture(ServiceException.tryOtherNode())
                : CompletableFuture.completedFuture(null)));
    }

    private CompletableFuture<Void> gather() {
        Int2LongMap droppedBefore = new Int2LongOpenHashMap(log.droppedThrough());
        return log.visitUnarchived(tenant -> senderOf(tenant).reached(), () -> !isFull(), this::addAll)
                .thenRun(() -> {
                    if (!isFull()) {
                        Int2LongMaps.fastForEach(
                                droppedBefore, own -> senderOf(own.getIntKey()).skipTo(own.getLongValue()));
                    }
                });
    }

    /**
     * A purge waits for this replica, unless the cluster has given it up. So only a leader that may have slept asks a
     * quorum. One that is merely cut off must still save its last records.
     */
    private CompletableFuture<?> confirmUnpurged() {
        if (!shard.leads() || hasPurgedRecords()) {
            return CompletableFuture.failedFuture(ServiceException.tryOtherNode());
        }
        return context.directory().lateMillis() - ledAtMillis > UNCONFIRMED_MILLIS_MAX
                ? shard.group().readBarrier()
                : CompletableFuture.completedFuture(null);
    }

    private boolean hasPurgedRecords() {
        return senders.values().stream().anyMatch(Sender::hasPurgedRecords);
    }

    private boolean isFull() {
        return records.size() >= BYTES_WANTED;
    }

    private void addAll(ByteReader block) {
        while (block.hasMore()) {
            var record = HistoryRecord.read(block);
            senderOf(record.tenant()).add(record);
        }
    }

    private Sender senderOf(int tenant) {
        return senders.computeIfAbsent(tenant, _ -> new Sender(tenant));
    }

    private CompletableFuture<Void> commit(long objects) {
        List<ArchiveMarks.Span> spans = senders.values().stream()
                .map(sender -> sender.span)
                .filter(span -> span.through() > marks.spanOf(span.tenant()).through())
                .toList();
        return spans.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : shard.propose(new ArchiveMarks.Update(destination.cluster(), objects, false, spans));
    }

    /** Gives how many objects the shard has then written. */
    private CompletableFuture<Long> upload(Supplier<CompletableFuture<?>> confirmation) {
        if (!marks.isCounted()) {
            throw ServiceException.tryOtherNode();
        }
        long sequence = marks.objectsUnder(destination.cluster());
        SortedMap<Integer, LogObject.Owner> owners = new TreeMap<>();
        senders.values().forEach(sender -> sender.owner().ifPresent(owner -> owners.put(owner.tenant(), owner)));
        if (owners.isEmpty()) {
            return CompletableFuture.completedFuture(sequence);
        }
        var name = new LogObjectName(
                destination.cluster(),
                shard.id(),
                context.directory().lateMillis(),
                sequence,
                context.loop().random().nextInt());
        return destination
                .archive()
                .put(
                        name.text(),
                        new LogObject(owners, HistoryMark.of(context.directory()), records.reader()).encode(),
                        Fence.at(context.directory().level(), confirmation))
                .thenApply(_ -> sequence + 1);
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

    /**
     * A home that has gone back and is set aside may have run uncertain entries after its leap. In the archive they would
     * pass for the newest history, and hide the longer one that is there. So would those of a fork.
     */
    private boolean mayShip(TenantEntry entry) {
        TenantReplica here = shard.tenantInAnyState(entry.id());
        HomeReplica home = homeOf(entry.id());
        return here != null
                && here.ref().seed() == entry.seed()
                && !Verdict.isFork(here.whySetAside())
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

    /** One tenant's part. */
    private final class Sender {
        private final int tenant;
        /** Null if its records are not to be archived. */
        private final @Nullable TenantEntry entry;

        private ArchiveMarks.Span span;
        private boolean mustWait;
        private long firstAdded = Long.MAX_VALUE;
        private long lastAdded;

        Sender(int tenant) {
            this.tenant = tenant;
            TenantEntry listed = context.directory().cachedTenant(tenant);
            entry = listed != null && mayShip(listed) ? listed : null;
            span = marks.spanOf(tenant);
            // The records of a tenant that has been freed count as done.
            mustWait = entry == null && !isDropped(tenant);
            // Purged records stay in their blocks until those are compacted.
            skipTo(purgedThrough());
        }

        boolean hasPurgedRecords() {
            return firstAdded <= purgedThrough();
        }

        private long purgedThrough() {
            return Math.min(
                    shard.histories().effective().barredThrough(tenant),
                    log.droppedThrough().get(tenant));
        }

        long reached() {
            return mustWait ? Long.MAX_VALUE : span.through();
        }

        void skipTo(long position) {
            if (position > reached()) {
                span = new ArchiveMarks.Span(tenant, position, position);
            }
        }

        void add(HistoryRecord record) {
            if (entry == null || record.link().isNone()) {
                skipTo(record.lastPosition());
            }
            if (record.lastPosition() <= reached()) {
                return;
            }
            HistoryRecord unsent = LogEntry.part(record, span.through(), Long.MAX_VALUE);
            Arrivals.Verdict verdict = unsent.follows() == span.through()
                    ? Arrivals.Verdict.UNBROKEN
                    : afterMove(tenant, homeOf(tenant), unsent.follows());
            mustWait = verdict == Arrivals.Verdict.WAIT;
            if (!mustWait) {
                firstAdded = Math.min(firstAdded, unsent.before() + 1);
                lastAdded = record.lastPosition();
                long from = verdict == Arrivals.Verdict.UNBROKEN ? span.from() : unsent.follows();
                span = new ArchiveMarks.Span(tenant, from, lastAdded);
                unsent.writeTo(records);
            }
        }

        Optional<LogObject.Owner> owner() {
            return entry == null || lastAdded == 0
                    ? Optional.empty()
                    : Optional.of(new LogObject.Owner(tenant, entry.lineage().id(), lastAdded, repairedBefore()));
        }

        /** Known only at the home's newest record, since a later one may be the repair. */
        private long repairedBefore() {
            HomeReplica home = homeOf(tenant);
            return home != null && home.rules().position() == lastAdded
                    ? Math.min(home.rules().repairs().earliestSplit(), lastAdded + 1)
                    : 0;
        }
    }
}
