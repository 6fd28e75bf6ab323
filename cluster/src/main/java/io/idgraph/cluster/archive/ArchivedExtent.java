package io.idgraph.cluster.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * A folder's record of how far its log goes, by which the loss of the newest objects shows. Each record replaces the one
 * before, so a loss that takes the newest record too leaves none. Since the second cluster level.
 */
public record ArchivedExtent(Archive archive, long cluster) {
    private static final int FORMAT = 1;
    private static final int LISTINGS_MAX = 5;
    private static final String KEPT = "kept";
    private static final Predicate<String> IS_RECORD =
            Pattern.compile("[0-9a-f]{16}-[0-9a-f]{16}").asMatchPredicate();

    /** Unknown if the folder never had one. It fails if the record is lost or damaged. */
    public CompletableFuture<LogExtent> fetch() {
        return fetch(LISTINGS_MAX);
    }

    /** The objects that it counts must be there already.  */
    public CompletableFuture<Void> save(LogExtent extent, RandomGenerator random) {
        String name = folder() + ArchivePaths.number(extent.total()) + "-" + ArchivePaths.number(random.nextLong());
        return archive.put(name, extent.writeTo(new ByteWriter().u8(FORMAT)));
    }

    /** From now on, a folder without a record counts as damaged. */
    public CompletableFuture<Void> markAsKept() {
        return archive.create(folder() + KEPT, new ByteWriter()).thenAccept(_ -> {});
    }

    public CompletableFuture<List<String>> names() {
        return archive.list(folder()).thenApply(this::recordsAmong);
    }

    /** A running cluster may replace the record during the listing, or after it. */
    private CompletableFuture<LogExtent> fetch(int listingsLeft) {
        return archive.list(folder())
                .thenCompose(this::newestAmong)
                .exceptionallyCompose(thrown ->
                        listingsLeft > 1 && ServiceException.of(thrown).failure() != Failure.UNAVAILABLE
                                ? fetch(listingsLeft - 1)
                                : CompletableFuture.failedFuture(thrown));
    }

    private CompletableFuture<LogExtent> newestAmong(List<String> children) {
        List<String> records = recordsAmong(children);
        if (records.isEmpty() && children.contains(KEPT)) {
            throw archive.damaged(folder() + " has lost its record");
        }
        return records.isEmpty()
                ? completedFuture(LogExtent.UNKNOWN)
                : archive.get(records.getLast()).thenApply(in -> {
                    in.requireVersion("the extent of the archived log", FORMAT);
                    return LogExtent.read(in);
                });
    }

    private List<String> recordsAmong(List<String> children) {
        return children.stream().filter(IS_RECORD).map(folder()::concat).toList();
    }

    private String folder() {
        return ArchivePaths.extents(cluster);
    }
}
