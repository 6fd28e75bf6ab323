package io.idgraph.testkit.nodes;

import io.idgraph.testkit.Workers;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;

/** Passes bytes on a fixed time after they came, as a long wire does: many writes are on their way at once. */
final class DelayLine extends OutputStream {
    /** Past this the writer waits, as it would for a full socket. */
    private static final int WRITES_ON_THE_WAY_MAX = 1024;

    private static final Chunk END = new Chunk(new byte[0], 0);

    private record Chunk(byte[] bytes, long dueNanos) {}

    private final BlockingQueue<Chunk> onTheWay = new LinkedBlockingQueue<>(WRITES_ON_THE_WAY_MAX);
    private final Workers carrier = new Workers();
    private final Duration delay;
    private volatile boolean isBroken;

    DelayLine(OutputStream target, Duration delay) {
        this.delay = delay;
        carrier.start(() -> carryTo(target));
    }

    @Override
    public void write(int oneByte) throws IOException {
        write(new byte[] {(byte) oneByte});
    }

    @Override
    public void write(byte[] bytes, int from, int length) throws IOException {
        if (isBroken) {
            throw new IOException("the other end has closed");
        }
        put(new Chunk(Arrays.copyOfRange(bytes, from, from + length), System.nanoTime() + delay.toNanos()));
    }

    /** Returns when all that was written has arrived. */
    @Override
    public void close() throws IOException {
        put(END);
        carrier.join();
    }

    private void put(Chunk chunk) throws IOException {
        try {
            onTheWay.put(chunk);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException(e);
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void carryTo(OutputStream target) throws IOException {
        try {
            for (Chunk chunk = onTheWay.take(); chunk != END; chunk = onTheWay.take()) {
                while (chunk.dueNanos() - System.nanoTime() > 0) {
                    LockSupport.parkNanos(chunk.dueNanos() - System.nanoTime());
                }
                deliver(chunk, target);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException(e);
        }
    }

    /** After a failure the line goes on draining, so that no writer waits on it for ever. */
    private void deliver(Chunk chunk, OutputStream target) {
        try {
            target.write(chunk.bytes());
        } catch (IOException closed) {
            isBroken = true;
        }
    }
}
