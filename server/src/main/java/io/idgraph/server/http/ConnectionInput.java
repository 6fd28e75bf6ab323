package io.idgraph.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.ByteToMessageDecoder;

/** What a client has sent and its connection has not yet used. */
final class ConnectionInput {
    private final Channel channel;
    private ByteBuf bytes = Unpooled.EMPTY_BUFFER;
    private boolean paused;
    private boolean halfClosed;
    private boolean ended;

    ConnectionInput(Channel channel) {
        this.channel = channel;
    }

    ByteBuf bytes() {
        return bytes;
    }

    void add(ByteBuf more) {
        if (bytes.isReadable()) {
            bytes = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(channel.alloc(), bytes.discardSomeReadBytes(), more);
        } else {
            bytes.release();
            bytes = more;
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
            channel.config().setAutoRead(!paused);
        }
        return waits ? bytes.capacity() : 0;
    }

    void drop() {
        bytes.release();
        bytes = Unpooled.EMPTY_BUFFER;
    }
}
