package io.idgraph.cluster.history;

import java.util.function.IntPredicate;

/** Keeps a log's oldest blocks past its usual limit until they are archived, as far as the disk can bear. */
public record ArchiveHold(ArchiveMarks marks, long bytesMax) {
    /** A shard's checkpoint holds its log too, so each replica takes this up to three times. */
    public static final long BYTES_MAX = 256 << 20;

    /** Well above what writes need, so that an archive which is down never stops them. */
    static final long FREE_DISK_BYTES_MIN = 2L << 30;

    /** For a history that is never archived. */
    public static ArchiveHold none() {
        return new ArchiveHold(new ArchiveMarks(), 0);
    }

    /** @param isSpared the tenants whose records outlive their block anyway */
    boolean keepsFirstOf(BlockRow row, IntPredicate isSpared, ScratchFile scratch) {
        return marks.cluster() != ArchiveMarks.NO_ARCHIVE
                && row.bytes() < bytesMax
                && !hasAllOf(row.first())
                && row.first().hasRecordPast(tenant -> isSpared.test(tenant) ? Long.MAX_VALUE : throughOf(tenant))
                && scratch.freeDiskBytes() >= FREE_DISK_BYTES_MIN;
    }

    /** Remembers the answer in the block, since a shard has hundreds, and each may have thousands of tenants. */
    boolean hasAllOf(Block block) {
        if (block.archivedSinceReset != marks.resets() && !block.hasRecordPast(this::throughOf)) {
            block.archivedSinceReset = marks.resets();
        }
        return block.archivedSinceReset == marks.resets();
    }

    private long throughOf(int tenant) {
        return marks.spanOf(tenant).through();
    }
}
