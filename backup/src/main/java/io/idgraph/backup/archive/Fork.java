package io.idgraph.backup.archive;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * A restore's note of how many log objects a folder had when tenants were restored from it. If it has more, its cluster
 * outlived that restore. Since the second cluster level.
 */
public record Fork(long cluster, long objects, long era) {
    private static final int FORMAT = 1;

    public static CompletableFuture<List<Fork>> list(Archive archive) {
        return archive.list(ArchivePaths.FORKS)
                .thenApply(children -> children.stream()
                        .map(child -> ArchivePaths.numbersAmong(List.of(child.split("-", -1))))
                        .filter(numbers -> numbers.size() == 3)
                        .map(numbers -> new Fork(numbers.get(0), numbers.get(1), numbers.get(2)))
                        .toList());
    }

    /** Takes the lineages that the restore has made. */
    public CompletableFuture<Void> save(Archive archive, List<Long> lineages) {
        return archive.put(name(), new ByteWriter().u8(FORMAT).list(lineages, (lineage, out) -> out.i64(lineage)));
    }

    /** Which lineages began here. If the note is damaged, any may have. */
    public CompletableFuture<Predicate<Long>> lineages(Archive archive) {
        CompletableFuture<Set<Long>> reading = archive.get(name()).thenApply(in -> {
            in.requireVersion("the note of a restore", FORMAT);
            return new HashSet<>(in.list(ByteReader::i64));
        });
        return Archive.flawIn(reading).thenApply(flaw -> flaw.isPresent() ? _ -> true : reading.join()::contains);
    }

    private String name() {
        return ArchivePaths.FORKS + ArchivePaths.number(cluster) + "-" + ArchivePaths.number(objects) + "-"
                + ArchivePaths.number(era);
    }
}
