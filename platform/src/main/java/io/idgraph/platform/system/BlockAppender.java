package io.idgraph.platform.system;

import io.idgraph.platform.Appender;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Appends in whole blocks, as direct I/O needs. It writes zeros ahead of small appends, because a sync that changes
 * neither the file's size nor its blocks has no metadata to save, and costs half as much.
 */
final class BlockAppender implements Appender {
    static final int BLOCK_BYTES = 4096;

    private static final int BUFFER_BYTES = 512 << 10;

    /** Zeros double what a disk must write, so a disk that is busy enough to see appends this large gets none. */
    private static final int LARGE_APPEND_BYTES = BUFFER_BYTES / 4;

    private static final byte[] ZEROS = new byte[BLOCK_BYTES];

    private final FileChannel channel;
    private final DiskThreads threads;
    private final Arena arena = Arena.ofShared();

    /** Between appends it holds the used part of the last block, which the next append writes again. */
    private final ByteBuffer buffer = arena.allocate(BUFFER_BYTES, BLOCK_BYTES).asByteBuffer();

    private long end;
    private long writtenEnd;
    private long lastAppendNanos;

    BlockAppender(FileChannel channel, long position, DiskThreads threads) {
        this.channel = channel;
        this.threads = threads;
        this.end = position;
    }

    @Override
    public CompletableFuture<Void> append(byte[] source, int length) {
        return threads.run(() -> {
            long began = System.nanoTime();
            if (writtenEnd == 0) {
                readLastBlock();
            }
            for (int done = 0; done < length; ) {
                int bytes = Math.min(length - done, buffer.remaining());
                buffer.put(source, done, bytes);
                writeBuffer(bytes, length < LARGE_APPEND_BYTES);
                done += bytes;
            }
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
        threads.closeLater(() -> {
            try (arena) {
                channel.close();
            }
        });
    }

    private void readLastBlock() throws IOException {
        int used = (int) (end % BLOCK_BYTES);
        if (used > 0 && channel.read(buffer.limit(BLOCK_BYTES), end - used) < used) {
            throw new EOFException();
        }
        buffer.clear().position(used);
    }

    private void writeBuffer(int newBytes, boolean zerosAhead) throws IOException {
        int used = buffer.position();
        end += newBytes;
        long start = end - used;
        int size = zerosAhead && end > writtenEnd ? BUFFER_BYTES : Math.ceilDiv(used, BLOCK_BYTES) * BLOCK_BYTES;
        while (buffer.position() < size) {
            buffer.put(ZEROS, 0, Math.min(BLOCK_BYTES, size - buffer.position()));
        }
        for (buffer.flip(); buffer.hasRemaining(); ) {
            channel.write(buffer, start + buffer.position());
        }
        writtenEnd = Math.max(writtenEnd, start + size);
        buffer.limit(used).position(used - used % BLOCK_BYTES).compact();
    }
}
