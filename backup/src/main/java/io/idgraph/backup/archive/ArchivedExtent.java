package io.idgraph.backup.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.Sweep;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * A folder's record of its two ends, by which the loss of its newest or oldest objects shows. Each record replaces the one
 * before, so a loss that takes the newest record too leaves none. Since the second cluster level.
 */
public record ArchivedExtent(Archive archive, long cluster) {
    private static final int FORMAT = 1;
    private static final int LISTINGS_MAX = 5;
    private static final String KEPT = "kept";
    private static final Predicate<String> IS_RECORD =
            Pattern.compile("[0-9a-f]{16}(-[0-9a-f]{16}){2}").asMatchPredicate();

    /**
     * No log object has been pruned that is dated past the bound, and no snapshot in favour of one that is.
     *
     * @param removals by lineage, the position of its newest {@link ArchivedBars}. Since the third level
     */
    public record Ends(LogExtent log, long unprunedFromMillis, SortedMap<Long, Long> removals) {
        public static final Ends UNKNOWN = new Ends(LogExtent.UNKNOWN, Long.MAX_VALUE, new TreeMap<>());

        public Ends raisedTo(Ends other) {
            SortedMap<Long, Long> raised = new TreeMap<>(removals);
            other.removals.forEach((lineage, position) -> raised.merge(lineage, position, Math::max));
            return new Ends(log.raisedTo(other.log), Math.max(unprunedFromMillis, other.unprunedFromMillis), raised);
        }
    }

    /** Unknown if the folder never had one. It fails if the record is lost or damaged. */
    public CompletableFuture<Ends> fetch() {
        return fetch(LISTINGS_MAX);
    }

    /** The objects that it counts must be there already.  */
    public CompletableFuture<Void> save(Ends ends, RandomGenerator random) {
        String name = folder() + ArchivePaths.number(ends.log().total()) + "-"
                + ArchivePaths.number(ends.unprunedFromMillis()) + "-" + ArchivePaths.number(random.nextLong());
        ByteWriter out = ends.log().writeTo(new ByteWriter().u8(FORMAT)).i64(ends.unprunedFromMillis());
        ends.removals().forEach((lineage, position) -> out.i64(lineage).varint(position));
        return archive.put(name, out);
    }

    /** From now on, a folder without a record counts as damaged. */
    public CompletableFuture<Void> markAsKept() {
        return archive.create(folder() + KEPT, new ByteWriter()).thenAccept(_ -> {});
    }

    /** Voids the bound on pruning, which even a full archive allows. */
    public CompletableFuture<Void> unmark() {
        return archive.delete(folder() + KEPT);
    }

    public CompletableFuture<List<String>> names() {
        return archive.list(folder()).thenApply(this::recordsAmong);
    }

    /** A running cluster may replace the record during the listing, or after it. */
    private CompletableFuture<Ends> fetch(int listingsLeft) {
        return archive.list(folder())
                .thenCompose(this::newestAmong)
                .exceptionallyCompose(thrown ->
                        listingsLeft > 1 && ServiceException.of(thrown).failure() != Failure.UNAVAILABLE
                                ? fetch(listingsLeft - 1)
                                : CompletableFuture.failedFuture(thrown));
    }

    private CompletableFuture<Ends> newestAmong(List<String> children) {
        List<String> records = recordsAmong(children);
        if (records.isEmpty() && children.contains(KEPT)) {
            throw archive.damaged(folder() + " has lost its record");
        }
        if (records.isEmpty()) {
            return completedFuture(Ends.UNKNOWN);
        }
        // Names do not order the records that count as many log objects, and a store may have refused to delete the
        // older.
        String furthest = records.getLast().substring(0, records.getLast().indexOf('-', folder().length()));
        List<Ends> read = new ArrayList<>();
        return Sweep.over(
                        records.stream()
                                .filter(name -> name.startsWith(furthest))
                                .toList(),
                        name -> archive.get(name).thenAccept(in -> read.add(read(in, children.contains(KEPT)))))
                .thenApply(_ -> read.stream().reduce(Ends::raisedTo).orElseThrow());
    }

    private static Ends read(ByteReader in, boolean isKept) {
        in.requireVersion("the extent of the archived log", FORMAT);
        LogExtent log = LogExtent.read(in);
        long bound = in.i64();
        SortedMap<Long, Long> removals = new TreeMap<>();
        while (in.hasMore()) {
            removals.put(in.i64(), in.varint());
        }
        return new Ends(log, isKept ? bound : Long.MAX_VALUE, removals);
    }

    private List<String> recordsAmong(List<String> children) {
        return children.stream().filter(IS_RECORD).map(folder()::concat).toList();
    }

    private String folder() {
        return ArchivePaths.extents(cluster);
    }
}
