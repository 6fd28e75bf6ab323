package io.idgraph.backup.logarchive;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.Sweep;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Names one of a shard's objects in the archived log. Names sort by time.
 *
 * @param millis by the cluster's clock, when it was written
 * @param sequence how many objects the shard had written before, so that a missing one shows. It never goes back
 * @param nonce keeps apart the objects of two leaders
 */
public record LogObjectName(long cluster, int shard, long millis, long sequence, int nonce) {
    private static final Pattern FORM =
            Pattern.compile("[0-9a-f]{16}/log/0{8}([0-9a-f]{8})/([0-9a-f]{16})-(\\d{1,18})-([0-9a-f]{8})");

    /** Oldest first. Others may have put files there too. */
    public static CompletableFuture<List<LogObjectName>> list(Archive archive, long cluster, int shard) {
        String folder = ArchivePaths.log(cluster, shard);
        return archive.list(folder).thenApply(children -> among(children, cluster, folder));
    }

    /** Those that are dated from this time on. */
    static CompletableFuture<List<LogObjectName>> listSince(Archive archive, long cluster, int shard, long millis) {
        String folder = ArchivePaths.log(cluster, shard);
        return archive.listAfter(folder, ArchivePaths.number(millis))
                .thenApply(children -> among(children, cluster, folder));
    }

    private static List<LogObjectName> among(List<String> children, long cluster, String folder) {
        return children.stream()
                .flatMap(child -> parse(cluster, folder + child).stream())
                .toList();
    }

    /** Undoes {@link #text}, and is empty for any other name in the cluster's folder. */
    public static Optional<LogObjectName> parse(long cluster, String text) {
        return Optional.of(FORM.matcher(text))
                .filter(Matcher::matches)
                .map(parts -> new LogObjectName(
                        cluster,
                        HexFormat.fromHexDigits(parts.group(1)),
                        HexFormat.fromHexDigitsToLong(parts.group(2)),
                        Long.parseLong(parts.group(3)),
                        HexFormat.fromHexDigits(parts.group(4))));
    }

    /** The shards that have written any. */
    public static CompletableFuture<List<Integer>> shards(Archive archive, long cluster) {
        return archive.list(ArchivePaths.logs(cluster))
                .thenApply(children -> ArchivePaths.numbersAmong(children).stream()
                        .map(Long::intValue)
                        .toList());
    }

    /** How many objects the shard that has these has written. */
    public static long countOf(List<LogObjectName> ofShard) {
        return ofShard.stream().mapToLong(name -> name.sequence + 1).max().orElse(0);
    }

    /** The same for all shards together. */
    public static CompletableFuture<Long> count(Archive archive, long cluster) {
        var total = new LongAdder();
        return shards(archive, cluster)
                .thenCompose(shards -> Sweep.over(
                        shards, shard -> list(archive, cluster, shard).thenAccept(names -> total.add(countOf(names)))))
                .thenApply(_ -> total.sum());
    }

    /** Those of a shard's objects that follow a missing one. The oldest are pruned, so only one between two others can be missed. */
    public static List<LogObjectName> afterMissing(List<LogObjectName> ofShard) {
        Set<Long> sequences = ofShard.stream().map(LogObjectName::sequence).collect(Collectors.toSet());
        long first = sequences.stream().min(Long::compare).orElse(0L);
        return ofShard.stream()
                .filter(name -> name.sequence() > first && !sequences.contains(name.sequence() - 1))
                .toList();
    }

    /** Empty if it has been pruned since the listing, which shows in that no object with a lower number is left. */
    public CompletableFuture<Optional<ByteReader>> fetch(Archive archive) {
        return archive.get(text()).thenApply(Optional::of).exceptionallyCompose(thrown -> {
            ServiceException error = ServiceException.of(thrown);
            if (error.failure() != Failure.NOT_FOUND) {
                throw error;
            }
            return list(archive, cluster, shard).thenCompose(left -> {
                Optional<LogObjectName> thinned = left.stream()
                        .filter(other -> other.sequence == sequence && other.millis == millis)
                        .findFirst();
                if (thinned.isPresent() && !left.contains(this)) {
                    return thinned.get().fetch(archive);
                }
                if (left.stream().anyMatch(other -> other.sequence < sequence || other.equals(this))) {
                    throw error;
                }
                return CompletableFuture.completedFuture(Optional.<ByteReader>empty());
            });
        });
    }

    /** Writes an object without records, so that the number stays taken once this one is deleted. */
    public CompletableFuture<Void> keepNumber(Archive archive, long nowMillis) {
        return archive.put(
                new LogObjectName(cluster, shard, nowMillis, sequence, nonce).text(),
                new LogObject(Map.of(), null, new ByteWriter().reader()).encode());
    }

    public String lackOfPredecessorIn(Archive archive) {
        return "the archive " + archive.url() + " lacks the object before " + text();
    }

    public String text() {
        return ArchivePaths.log(cluster, shard) + ArchivePaths.number(millis) + "-" + sequence + "-"
                + HexFormat.of().toHexDigits(nonce);
    }
}
