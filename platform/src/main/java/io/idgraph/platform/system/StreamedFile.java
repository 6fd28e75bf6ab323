package io.idgraph.platform.system;

import io.idgraph.platform.DiskFile;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.NonReadableChannelException;
import java.util.concurrent.CompletableFuture;

/** A file that is written once, in order, by direct I/O. */
final class StreamedFile implements DiskFile {

    /** A call costs as much as copying half of this. */
    private static final int BUFFER_BYTES = 1 << 20;

    private final FileChannel channel;
    private final BlockWriter blocks;
    private final DiskThreads threads;
    private CompletableFuture<?> syncs = CompletableFuture.completedFuture(null);
    private volatile boolean closed;

    StreamedFile(FileChannel channel, DiskThreads threads) {
        this.channel = channel;
        this.blocks = new BlockWriter(channel, 0, BUFFER_BYTES);
        this.threads = threads;
    }

    @Override
    public long size() {
        return blocks.end();
    }

    @Override
    public void write(long position, byte[] source, int offset, int length) throws IOException {
        if (closed) {
            throw new ClosedChannelException();
        }
        if (position != size()) {
            throw new IOException("a streamed file cannot go on from offset " + position);
        }
        blocks.append(source, offset, length, false);
    }

    @Override
    public void read(long position, byte[] target, int offset, int length) {
        throw new NonReadableChannelException();
    }

    @Override
    public void truncate(long size) {
        throw new UnsupportedOperationException("a streamed file only grows");
    }

    @Override
    public CompletableFuture<Void> sync() {
        if (closed) {
            return CompletableFuture.failedFuture(new ClosedChannelException());
        }
        CompletableFuture<Void> synced = threads.run(() -> {
            blocks.cutZeros();
            channel.force(false);
        });
        syncs = CompletableFuture.allOf(syncs, synced);
        return synced;
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            var _ = syncs.whenComplete((_, _) -> threads.closeLater(blocks));
        }
    }
}
