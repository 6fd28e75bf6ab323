package io.idgraph.platform.system;

import static io.idgraph.platform.system.BlockWriter.BLOCK_BYTES;

import io.idgraph.platform.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.NonWritableChannelException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads ahead in whole blocks, as direct I/O needs. Only the thread that opens it may use it. */
final class UncachedFile implements DiskFile {
    private static final Logger LOG = LoggerFactory.getLogger(UncachedFile.class);
    private static final int WINDOW_BYTES = 256 << 10;

    private final FileChannel channel;
    private final Arena arena = Arena.ofConfined();
    private final ByteBuffer window =
            arena.allocate(WINDOW_BYTES, BLOCK_BYTES).asByteBuffer().limit(0);
    private long windowStart;

    UncachedFile(FileChannel channel) {
        this.channel = channel;
    }

    @Override
    public long size() throws IOException {
        return channel.size();
    }

    @Override
    public void read(long position, byte[] target, int offset, int length) throws IOException {
        for (int done = 0; done < length; ) {
            int start = placeInWindow(position + done);
            int bytes = Math.min(length - done, window.limit() - start);
            window.get(start, target, offset + done, bytes);
            done += bytes;
        }
    }

    @Override
    public void write(long position, byte[] source, int offset, int length) {
        throw new NonWritableChannelException();
    }

    @Override
    public void truncate(long size) {
        throw new NonWritableChannelException();
    }

    @Override
    public CompletableFuture<Void> sync() {
        throw new NonWritableChannelException();
    }

    @Override
    public void close() {
        try (arena) {
            channel.close();
        } catch (IOException e) {
            LOG.warn("Could not close a data file", e);
        }
    }

    private int placeInWindow(long position) throws IOException {
        if (position < windowStart || position >= windowStart + window.limit()) {
            windowStart = position - position % BLOCK_BYTES;
            try {
                // Whoever reads a file's header mostly goes on far from it.
                channel.read(window.clear().limit(windowStart == 0 ? BLOCK_BYTES : WINDOW_BYTES), windowStart);
            } finally {
                window.flip();
            }
            if (position >= windowStart + window.limit()) {
                throw new EOFException();
            }
        }
        return (int) (position - windowStart);
    }
}
