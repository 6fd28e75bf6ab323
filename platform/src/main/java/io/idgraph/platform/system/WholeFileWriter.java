package io.idgraph.platform.system;

import static io.idgraph.platform.system.BlockAppender.BLOCK_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Writes files in whole blocks from aligned memory, as direct I/O needs. Any thread. */
final class WholeFileWriter {
    private static final int BUFFER_BYTES = 512 << 10;

    private final Queue<ByteBuffer> spareBuffers = new ConcurrentLinkedQueue<>();

    void writeAndSync(FileChannel channel, byte[] source, int length) throws IOException {
        ByteBuffer spare = spareBuffers.poll();
        ByteBuffer buffer = spare != null
                ? spare
                : ByteBuffer.allocateDirect(BUFFER_BYTES + BLOCK_BYTES).alignedSlice(BLOCK_BYTES);
        try {
            for (int done = 0; done < length; done += BUFFER_BYTES) {
                int bytes = Math.min(length - done, BUFFER_BYTES);
                buffer.clear().put(source, done, bytes).put(new byte[Math.floorMod(-bytes, BLOCK_BYTES)]);
                for (buffer.flip(); buffer.hasRemaining(); ) {
                    channel.write(buffer, (long) done + buffer.position());
                }
            }
        } finally {
            spareBuffers.add(buffer);
        }
        channel.force(false);
    }
}
