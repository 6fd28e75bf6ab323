package io.idgraph.backup.archive;

import io.idgraph.wire.ByteWriter;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Gives each restore from an archive an era of its own, whatever the clocks say. */
public final class Eras {
    /** Room for 8 billion events that never reached the archive. */
    public static final long MARGIN = 4_096;

    private Eras() {}

    /** The end of the last claim, or 0. */
    public static CompletableFuture<Long> pastClaims(Archive archive) {
        return archive.list(ArchivePaths.ERAS)
                .thenApply(ArchivePaths::numbersAmong)
                .thenApply(claimed -> claimed.isEmpty() ? 0 : claimed.getLast() + MARGIN);
    }

    /**
     * An era that nobody else has got, at least {@code least}, and {@link #MARGIN} past every earlier claim and the highest
     * era that the caller has on record. Its place within the claim follows the clock, for restores from two copies of one archive.
     */
    public static CompletableFuture<Long> claim(Archive archive, long least, long onRecord, RandomGenerator random) {
        return pastClaims(archive).thenCompose(claimed -> {
            long highest = Math.max(onRecord, claimed);
            // Two callers that listed at once then want the same claim, or ones with a whole margin between them.
            long era = Math.ceilDiv(Math.max(least, highest + MARGIN), 2 * MARGIN) * 2 * MARGIN;
            return archive.create(ArchivePaths.era(era), new ByteWriter().i64(random.nextLong()))
                    .thenCompose(isOurs -> isOurs
                            ? CompletableFuture.completedFuture(era + least % MARGIN)
                            : claim(archive, least, era, random));
        });
    }
}
