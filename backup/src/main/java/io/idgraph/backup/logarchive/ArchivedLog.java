package io.idgraph.backup.logarchive;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.archive.ArchivedExtent;
import io.idgraph.backup.archive.ArchivedExtent.Ends;
import io.idgraph.backup.archive.FolderHistories;
import io.idgraph.backup.archive.HistoryMark;
import io.idgraph.backup.archive.LogExtent;
import io.idgraph.backup.snapshot.Patience;
import io.idgraph.backup.snapshot.SnapshotManifest;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.history.ScratchFile;
import io.idgraph.cluster.history.Spool;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.Sweep;
import io.idgraph.wire.ByteWriter;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Some tenants' archived logs since their snapshots. An object holds all the tenants of a shard, so each is fetched once,
 * and its records are sorted by tenant into the scratch file.
 */
public final class ArchivedLog {
    private static final long PATIENCE_MILLIS = 30_000;
    private static final int PIECE_BYTES_WANTED = 1 << 20;
    private static final int GATHERED_BYTES_MAX = 16 << 20;
    private static final int FETCHES_AT_ONCE = 8;

    /** Where a snapshot ends, and when it was begun. */
    public record Start(
            long lineage,
            long position,
            long digest,
            long millis,
            LogExtent logBefore,
            @Nullable HistoryMark mark) {
        public static Start atBirth(long lineage) {
            return new Start(lineage, 0, 0, 0, LogExtent.UNKNOWN, null);
        }

        public static Start of(SnapshotManifest snapshot) {
            return new Start(
                    snapshot.lineage().id(),
                    snapshot.position(),
                    snapshot.head().digest(),
                    snapshot.id().begunMillis(),
                    snapshot.logBefore(),
                    snapshot.mark());
        }
    }

    /**
     * An object that is missing or damaged. Nothing says whose records it held.
     *
     * @param mayFollow false for a snapshot before which it is known to have been written
     */
    private record Hole(long millis, String cause, Predicate<Start> mayFollow) {
        Hole(long millis, String cause, int shard, long sequence) {
            this(millis, cause, start -> start.logBefore().objectsOf(shard) <= sequence);
        }
    }

    private final Patience patience;
    private final Archive archive;
    private final Spool spool;
    private final FolderHistories histories;
    /** By lineage. */
    private final SortedMap<Long, Gatherer> tenants = new TreeMap<>();

    private final List<Hole> holes = new ArrayList<>();
    /** By shard. Pruning leaves an empty object as the oldest, so any other should have the number 0. */
    private final SortedMap<Integer, LogObjectName> oldestUnlessEmpty = new TreeMap<>();

    private Ends recorded = Ends.UNKNOWN;
    private boolean hasLostExtent;
    private long gatheredBytes;
    private final SortedMap<Integer, Long> listed = new TreeMap<>();

    private ArchivedLog(Loop loop, ScratchFile scratch, Archive archive, FolderHistories histories) {
        this.histories = histories;
        patience = new Patience(loop, PATIENCE_MILLIS);
        spool = new Spool(scratch);
        this.archive = archive;
    }

    /** Takes one start for each lineage. Close the result after use. */
    public static CompletableFuture<ArchivedLog> load(
            Loop loop,
            ScratchFile scratch,
            Archive archive,
            long cluster,
            FolderHistories histories,
            Collection<Start> starts) {
        var log = new ArchivedLog(loop, scratch, archive, histories);
        starts.forEach(start -> log.tenants.put(start.lineage(), log.new Gatherer(start)));
        return log.readExtent(cluster)
                .thenCompose(_ -> log.namesSince(cluster, starts))
                .thenCompose(log::sortAll)
                .thenRun(() -> log.noteMissingEnds(cluster))
                .thenApply(_ -> log)
                .whenComplete((_, thrown) -> Optional.ofNullable(thrown).ifPresent(_ -> log.close()));
    }

    /** By lineage, the highest positions in one object. */
    public static CompletableFuture<Map<Long, Long>> lastPositions(Archive archive, LogObjectName name) {
        return archive.get(name.text())
                .thenApply(content -> LogObject.read(content).tenants().values().stream()
                        .collect(Collectors.toMap(LogObject.Owner::lineage, LogObject.Owner::lastPosition, Math::max)));
    }

    public CompletableFuture<ArchivedRun> runOf(long lineage) {
        Gatherer tenant = Objects.requireNonNull(tenants.get(lineage));
        var start = new Piece.Point(tenant.start.position(), tenant.start.digest());
        return new RunSearch(start, tenant.pieces, !histories.isForked()).find().thenApply(run -> {
            long lastHeardAt = Math.max(tenant.start.millis(), run.millis());
            ArchivedRun ended = holes.stream()
                    .filter(hole ->
                            hole.millis() >= lastHeardAt && hole.mayFollow().test(tenant.start))
                    .min(Comparator.comparingLong(Hole::millis))
                    .map(hole -> run.endedBy(hole.cause()))
                    .orElse(run);
            return ended.with(new Doubts(
                    recorded.removals().getOrDefault(lineage, 0L),
                    ended.flaw() != null && (hasLostExtent || histories.endedBeforeThirdLevel())
                            ? "the log is not whole, and no extent says how far the removals went"
                            : null,
                    tenant.doubtAboutHistory(),
                    !tenant.lastWrites.isEmpty()));
        });
    }

    /** How many objects the shards had written when it was read. */
    public long objects() {
        return new LogExtent(listed).total();
    }

    public void close() {
        spool.close();
    }

    /** It is read before the log is listed, since a running cluster adds to both. */
    private CompletableFuture<Void> readExtent(long cluster) {
        CompletableFuture<Ends> reading = patience.with(new ArchivedExtent(archive, cluster)::fetch);
        return Archive.flawIn(reading).thenAccept(flaw -> {
            flaw.ifPresent(cause -> holes.add(
                    new Hole(Long.MAX_VALUE, cause + ", and the newest log objects may be lost too", _ -> true)));
            recorded = flaw.isEmpty() ? reading.join() : Ends.UNKNOWN;
            hasLostExtent = flaw.isPresent();
        });
    }

    private void noteMissingEnds(long cluster) {
        oldestUnlessEmpty.forEach((shard, oldest) -> holes.add(new Hole(
                oldest.millis() - 1,
                oldest.lackOfPredecessorIn(archive),
                start -> start.logBefore().objectsOf(shard) < oldest.sequence()
                        && start.millis() > recorded.unprunedFromMillis())));
        recorded.log().objects().forEach((shard, written) -> {
            long missing = written - listed.getOrDefault(shard, 0L);
            if (missing > 0) {
                String cause = "the archive " + archive.url() + " lacks the newest " + missing + " of the objects in "
                        + ArchivePaths.log(cluster, shard);
                holes.add(new Hole(Long.MAX_VALUE, cause, shard, written - 1));
            }
        });
    }

    private CompletableFuture<List<LogObjectName>> namesSince(long cluster, Collection<Start> starts) {
        List<LogObjectName> wanted = new ArrayList<>();
        return patience.with(() -> LogObjectName.shards(archive, cluster))
                .thenCompose(shards -> Sweep.over(
                        shards,
                        shard -> patience.with(() -> LogObjectName.list(archive, cluster, shard))
                                .thenAccept(names -> {
                                    noteMissing(names);
                                    names.stream()
                                            .min(Comparator.comparingLong(LogObjectName::sequence))
                                            .ifPresent(oldest -> oldestUnlessEmpty.put(shard, oldest));
                                    listed.put(shard, LogObjectName.countOf(names));
                                    wanted.addAll(after(starts, shard, names));
                                })))
                .thenApply(_ -> wanted.stream()
                        .sorted(Comparator.comparingLong(LogObjectName::millis).thenComparing(LogObjectName::text))
                        .toList());
    }

    /** Only the numbers say which may follow a snapshot, since any clock can be wrong. */
    private static List<LogObjectName> after(Collection<Start> starts, int shard, List<LogObjectName> names) {
        long first = starts.stream()
                .mapToLong(start -> start.logBefore().objectsOf(shard))
                .min()
                .orElse(Long.MAX_VALUE);
        return names.stream().filter(name -> name.sequence() >= first).toList();
    }

    private void noteMissing(List<LogObjectName> ofShard) {
        LogObjectName.afterMissing(ofShard)
                .forEach(name -> holes.add(new Hole(
                        name.millis() - 1, name.lackOfPredecessorIn(archive), name.shard(), name.sequence() - 1)));
    }

    /** Objects are fetched ahead, and sorted in their order, which keeps the pieces few. */
    private CompletableFuture<Void> sortAll(List<LogObjectName> names) {
        Iterator<LogObjectName> unfetched = names.iterator();
        Deque<CompletableFuture<Optional<LogObject>>> fetches = new ArrayDeque<>();
        return Sweep.over(names, 1, name -> {
                    while (fetches.size() < FETCHES_AT_ONCE && unfetched.hasNext()) {
                        LogObjectName next = unfetched.next();
                        fetches.add(patience.with(() -> fetch(
                                archive,
                                next,
                                cause -> holes.add(new Hole(next.millis(), cause, next.shard(), next.sequence())))));
                    }
                    return fetches.remove().thenCompose(found -> {
                        found.ifPresent(object -> sort(object, name.millis()));
                        if (found.isEmpty() || found.get().tenants().isEmpty()) {
                            oldestUnlessEmpty.remove(name.shard());
                        }
                        return gatheredBytes < GATHERED_BYTES_MAX ? spool.caughtUp() : endPieces();
                    });
                })
                .thenCompose(_ -> endPieces());
    }

    private static CompletableFuture<Optional<LogObject>> fetch(
            Archive archive, LogObjectName name, Consumer<String> onHole) {
        return name.fetch(archive).handle((content, thrown) -> {
            if (thrown == null) {
                return content.map(LogObject::read);
            }
            ServiceException error = ServiceException.of(thrown);
            if (error.failure() != Failure.CONFLICT && error.failure() != Failure.NOT_FOUND) {
                throw error;
            }
            onHole.accept(error.getMessage());
            return Optional.empty();
        });
    }

    private void sort(LogObject object, long millis) {
        FolderHistories.Fit fit = histories.fitOf(object.mark());
        while (object.records().hasMore()) {
            var record = HistoryRecord.read(object.records());
            LogObject.Owner owner = Objects.requireNonNull(object.tenants().get(record.tenant()));
            Gatherer tenant = tenants.get(owner.lineage());
            if (tenant != null
                    && record.lastPosition() > tenant.start.position()
                    && tenant.takes(fit, object.mark(), millis)) {
                tenant.add(LogEntry.part(record, tenant.start.position(), Long.MAX_VALUE), owner, millis);
            }
        }
    }

    private CompletableFuture<Void> endPieces() {
        return Sweep.over(tenants.values(), 1, tenant -> spool.caughtUp().thenRun(tenant::endPiece));
    }

    /** Collects one lineage's pieces. */
    private final class Gatherer {
        private final Start start;
        private final List<Piece> pieces = new ArrayList<>();
        private ByteWriter records = new ByteWriter(0);
        private Piece.Point first = new Piece.Point(0, 0);
        private Piece.Point last = first;
        private long repairedBefore;
        private long lastMillis;
        private boolean mayHaveOtherHistory;

        /** By the ID of a history that was not chosen or ruled out, when it last wrote of this tenant. */
        private final SortedMap<String, Long> lastWrites = new TreeMap<>();

        Gatherer(Start start) {
            this.start = start;
            if (start.position() > 0) {
                takes(histories.fitOf(start.mark()), start.mark(), start.millis());
            }
        }

        boolean takes(FolderHistories.Fit fit, @Nullable HistoryMark mark, long millis) {
            if (fit == FolderHistories.Fit.DISPUTED) {
                lastWrites.merge(histories.idOf(Objects.requireNonNull(mark)), millis, Math::max);
            }
            mayHaveOtherHistory |= fit == FolderHistories.Fit.UNKNOWN;
            return fit == FolderHistories.Fit.OWN || fit == FolderHistories.Fit.UNKNOWN;
        }

        @Nullable
        String doubtAboutHistory() {
            if (!lastWrites.isEmpty()) {
                return lastWrites.entrySet().stream()
                        .map(last -> last.getKey() + " at " + Instant.ofEpochMilli(last.getValue()))
                        .collect(Collectors.joining(
                                " and by ", histories.describe() + ". This tenant was last archived by ", ""));
            }
            return mayHaveOtherHistory
                    ? "unmarked clones have written to its folder, and its events may be theirs"
                    : null;
        }

        void add(HistoryRecord record, LogObject.Owner owner, long millis) {
            if (!Piece.Point.before(record).equals(last) || records.size() >= PIECE_BYTES_WANTED) {
                endPiece();
            }
            if (records.size() == 0) {
                first = Piece.Point.before(record);
            }
            gatheredBytes -= records.size();
            record.writeTo(records);
            gatheredBytes += records.size();
            last = Piece.Point.after(record);
            if (record.lastPosition() == owner.lastPosition()) {
                repairedBefore = Math.max(repairedBefore, owner.repairedBefore());
            }
            lastMillis = millis;
        }

        void endPiece() {
            if (records.size() > 0) {
                pieces.add(new Piece(first, last, records.size(), repairedBefore, lastMillis, spool.add(records)));
                gatheredBytes -= records.size();
                records = new ByteWriter(0);
                repairedBefore = 0;
            }
        }
    }
}
