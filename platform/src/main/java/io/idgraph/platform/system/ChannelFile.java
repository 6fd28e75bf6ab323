package io.idgraph.platform.system;

import io.idgraph.platform.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.util.concurrent.CompletableFuture;

/** An open file of a {@link FileDisk}. */
final class ChannelFile implements DiskFile {
    /** The JDK copies through a native buffer as large as the call, and keeps that buffer. */
    private static final int CALL_BYTES_MAX = 1 << 20;

    private final FileChannel channel;
    private final DiskThreads threads;
    private int syncsRunning;
    private volatile boolean closed;

    ChannelFile(FileChannel channel, DiskThreads threads) {
        this.channel = channel;
        this.threads = threads;
    }

    @Override
    public long size() throws IOException {
        return channel().size();
    }

    @Override
    public void write(long position, byte[] source, int offset, int length) throws IOException {
        for (int done = 0; done < length; ) {
            done += channel().write(window(source, offset + done, length - done), position + done);
        }
    }

    @Override
    public void read(long position, byte[] target, int offset, int length) throws IOException {
        for (int done = 0; done < length; ) {
            int read = channel().read(window(target, offset + done, length - done), position + done);
            if (read < 0) {
                throw new EOFException();
            }
            done += read;
        }
    }

    @Override
    public void truncate(long size) throws IOException {
        channel().truncate(size);
    }

    @Override
    public CompletableFuture<Void> sync() {
        if (closed) {
            return CompletableFuture.failedFuture(new ClosedChannelException());
        }
        syncsRunning++;
        CompletableFuture<Void> synced = threads.run(() -> channel.force(false));
        synced.whenComplete((nothing, failure) -> {
            syncsRunning--;
            releaseIfDone();
        });
        return synced;
    }

    @Override
    public void close() {
        closed = true;
        releaseIfDone();
    }

    private void releaseIfDone() {
        if (closed && syncsRunning == 0) {
            threads.closeLater(channel);
        }
    }

    private FileChannel channel() throws ClosedChannelException {
        if (closed) {
            throw new ClosedChannelException();
        }
        return channel;
    }

    private static ByteBuffer window(byte[] bytes, int offset, int length) {
        return ByteBuffer.wrap(bytes, offset, Math.min(length, CALL_BYTES_MAX));
    }
}
