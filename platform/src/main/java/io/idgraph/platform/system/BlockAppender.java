package io.idgraph.platform.system;

import io.idgraph.platform.Appender;
import java.nio.channels.FileChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Appends by direct I/O. It writes zeros ahead of small appends, because a sync that changes
 * neither the file's size nor its blocks has no metadata to save, and costs half as much.
 */
final class BlockAppender implements Appender {

    private static final int BUFFER_BYTES = 512 << 10;

    /** Zeros double what a disk must write, so a disk that is busy enough to see appends this large gets none. */
    private static final int LARGE_APPEND_BYTES = BUFFER_BYTES / 4;

    private final FileChannel channel;
    private final BlockWriter blocks;
    private final DiskThreads threads;
    private long lastAppendNanos;

    BlockAppender(FileChannel channel, long position, DiskThreads threads) {
        this.blocks = new BlockWriter(channel, position, BUFFER_BYTES);
        this.channel = channel;
        this.threads = threads;
    }

    @Override
    public CompletableFuture<Void> append(byte[] source, int length) {
        return threads.run(() -> {
            long began = System.nanoTime();
            blocks.append(source, 0, length, length < LARGE_APPEND_BYTES);
            channel.force(false);
            lastAppendNanos = System.nanoTime() - began;
        });
    }

    @Override
    public long lastAppendMillis() {
        return TimeUnit.NANOSECONDS.toMillis(lastAppendNanos);
    }

    @Override
    public void close() {
        threads.closeLater(blocks);
    }
}
