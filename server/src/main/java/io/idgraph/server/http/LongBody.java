package io.idgraph.server.http;

import io.idgraph.wire.ByteWriter;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;

/**
 * Writes a long answer on a virtual thread, one part each time the client has read the last. So the text never exists
 * whole, and no thread that serves requests is held by it.
 */
public final class LongBody implements BodyStream {
    static final int PART_BYTES = 64 << 10;

    /** Long answers take turns at these, and leave the other cores to the loop and to HTTP. */
    private static final Semaphore CORES =
            new Semaphore(Math.max(1, Runtime.getRuntime().availableProcessors() / 4), true);

    private final long heldBytes;
    private final BodySink.Writer writer;
    private final BlockingQueue<CompletableFuture<Optional<ByteWriter>>> wanted = new LinkedBlockingQueue<>();
    private final Thread thread = Thread.ofVirtual().name("answer").unstarted(this::produce);
    private boolean started;

    /** @param heldBytes the memory of what the writer reads */
    public LongBody(long heldBytes, BodySink.Writer writer) {
        this.heldBytes = heldBytes;
        this.writer = writer;
    }

    @Override
    public long heldBytes() {
        return heldBytes + 2 * PART_BYTES;
    }

    @Override
    public CompletableFuture<Optional<ByteWriter>> next() {
        var part = new CompletableFuture<Optional<ByteWriter>>();
        wanted.add(part);
        if (!started) {
            started = true;
            thread.start();
        }
        return part;
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void produce() {
        var sink = new Parts();
        try {
            sink.awaitDemand();
            writer.writeTo(sink);
            if (sink.bytes().size() > 0) {
                sink.passOn();
            }
            sink.part.complete(Optional.empty());
        } catch (IOException | RuntimeException e) {
            sink.part.completeExceptionally(e);
        } finally {
            sink.leaveCore();
        }
    }

    private final class Parts extends BodySink {
        private CompletableFuture<Optional<ByteWriter>> part = new CompletableFuture<>();
        private boolean hasCore;

        Parts() {
            super(PART_BYTES, PART_BYTES);
        }

        @Override
        void passOn() throws IOException {
            var full = new ByteWriter(bytes().size()).raw(bytes().array(), 0, bytes().size());
            bytes().resize(0);
            leaveCore();
            part.complete(Optional.of(full));
            awaitDemand();
        }

        void awaitDemand() throws IOException {
            try {
                part = wanted.take();
                CORES.acquire();
                hasCore = true;
            } catch (InterruptedException closed) {
                // Whatever still writes on the way out must not wait either.
                Thread.currentThread().interrupt();
                throw new IOException("the client has gone", closed);
            }
        }

        void leaveCore() {
            if (hasCore) {
                hasCore = false;
                CORES.release();
            }
        }
    }
}
