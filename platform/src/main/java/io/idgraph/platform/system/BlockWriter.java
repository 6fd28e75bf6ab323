package io.idgraph.platform.system;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;

/** Appends in whole blocks, as direct I/O needs, so zeros follow what it has written. All its methods block. */
final class BlockWriter implements Closeable {

    static final int BLOCK_BYTES = 4096;

    private static final byte[] ZEROS = new byte[BLOCK_BYTES];

    private final FileChannel channel;
    private final Arena arena = Arena.ofShared();

    /** Between appends it holds the used part of the last block, which the next append writes again. */
    private final ByteBuffer buffer;

    private long end;
    private long writtenEnd;

    BlockWriter(FileChannel channel, long position, int bufferBytes) {
        this.buffer = arena.allocate(bufferBytes, BLOCK_BYTES).asByteBuffer();
        this.channel = channel;
        this.end = position;
    }

    synchronized long end() {
        return end;
    }

    /** @param zerosAhead whether to lengthen the file by a whole buffer when it must grow */
    synchronized void append(byte[] source, int offset, int length, boolean zerosAhead) throws IOException {
        if (!channel.isOpen()) {
            throw new ClosedChannelException();
        }
        if (writtenEnd == 0) {
            readLastBlock();
        }
        for (int done = 0; done < length; ) {
            int bytes = Math.min(length - done, buffer.remaining());
            buffer.put(source, offset + done, bytes);
            writeBuffer(bytes, zerosAhead);
            done += bytes;
        }
    }

    synchronized void cutZeros() throws IOException {
        channel.truncate(end);
        writtenEnd = end;
    }

    @Override
    public synchronized void close() throws IOException {
        try (arena) {
            channel.close();
        }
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
        int size = zerosAhead && end > writtenEnd ? buffer.capacity() : Math.ceilDiv(used, BLOCK_BYTES) * BLOCK_BYTES;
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
