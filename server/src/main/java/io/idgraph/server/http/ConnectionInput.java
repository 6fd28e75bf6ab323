package io.idgraph.server.http;

import io.idgraph.platform.InternalErrors;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a client has sent and its connection has not yet used. */
final class ConnectionInput {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionInput.class);

    private static final long BACKLOG_NANOS = Standstills.BACKLOG_MILLIS * 1_000_000;

    private final Channel channel;
    private final LongSupplier clock;
    private ByteBuf bytes = Unpooled.EMPTY_BUFFER;
    private boolean paused;
    private volatile boolean halfClosed;
    private boolean ended;
    private boolean isCutShort;

    private long sinceNanos;
    private long resumedNanos;

    ConnectionInput(Channel channel, LongSupplier clock) {
        this.channel = channel;
        this.clock = clock;
        sinceNanos = clock.getAsLong();
        resumedNanos = sinceNanos - BACKLOG_NANOS;
    }

    /** A broken socket or bad TLS is the client's doing, and anything else is ours. */
    static void report(Throwable cause) {
        if (cause instanceof IOException || cause instanceof DecoderException) {
            // The message is left out: a TLS error may quote what the client sent.
            LOG.debug("Closing a client's connection after {}", cause.getClass().getName());
        } else {
            InternalErrors.report(cause);
        }
    }

    ByteBuf bytes() {
        return bytes;
    }

    /** Since when it has not run empty. */
    long sinceNanos() {
        return sinceNanos;
    }

    void add(ByteBuf more) {
        if (isCutShort) {
            more.release();
        } else if (bytes.isReadable()) {
            bytes = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(channel.alloc(), bytes.discardSomeReadBytes(), more);
        } else {
            bytes.release();
            bytes = more;
            long now = clock.getAsLong();
            // What comes just after a pause in reading may have lain in the socket throughout.
            if (now - resumedNanos >= BACKLOG_NANOS) {
                sinceNanos = now;
            }
        }
    }

    /** What the client sent before may still be in the socket, and is then read without a pause. */
    void noteHalfClosed(boolean allRead) {
        halfClosed = true;
        ended |= allRead;
    }

    boolean isHalfClosed() {
        return halfClosed;
    }

    boolean hasEnded() {
        return ended;
    }

    /** Stops reading from the socket for as long as bytes have to wait. Returns the memory that they then hold. */
    int settle(boolean mustWait) {
        if (!bytes.isReadable()) {
            drop();
        }
        boolean waits = mustWait && bytes.isReadable();
        if (paused != (waits && !halfClosed)) {
            paused = !paused;
            resumedNanos = clock.getAsLong();
            channel.config().setAutoRead(!paused);
        }
        return waits ? bytes.capacity() : 0;
    }

    /** Drops what waits, and all that comes later. */
    void cutShort() {
        isCutShort = true;
        drop();
        settle(false);
    }

    boolean isCutShort() {
        return isCutShort;
    }

    void drop() {
        bytes.release();
        bytes = Unpooled.EMPTY_BUFFER;
    }
}
