package io.idgraph.platform.system;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Another node: where it is, the connection to write to, and the messages that wait for it. A node has a second of these
 * for express messages, so that they queue neither here nor in the socket behind appends and checkpoints.
 */
final class Peer {
    /** A queue below this takes one more message of any size. */
    static final int QUEUE_BYTES_MAX = 32 << 20;

    /** Counted for each queued message, so that tiny ones cannot pile up without bound. */
    private static final int MESSAGE_OVERHEAD_BYTES = 64;

    private static final int WRITE_BYTES = 256 << 10;

    final String node;
    final boolean isExpress;

    @Nullable
    String address;

    /** A seed and a saved address can disagree, and either may be the stale one. */
    private @Nullable String otherAddress;

    /** The newest authenticated connection. Older ones are only read from, until they fall idle. */
    @Nullable
    Connection connection;

    /** The last outdated connection whose successor has been dialed. */
    @Nullable
    Connection renewed;

    /** Whether a probe was sent since the last tick. */
    boolean isProbed;

    boolean dialing;
    boolean flushDue;
    long nextSearchMillis;

    private final Queue<OutgoingFrame> queue = new ArrayDeque<>();
    private long queuedBytes;

    Peer(String node, boolean isExpress) {
        this.isExpress = isExpress;
        this.node = node;
    }

    void learn(String newAddress) {
        if (!newAddress.equals(address)) {
            otherAddress = address;
            address = newAddress;
        }
    }

    void tryOtherAddress() {
        if (otherAddress != null) {
            learn(otherAddress);
        }
    }

    boolean isConnected() {
        return connection != null && connection.isOpen();
    }

    boolean carriesWork() {
        return connection != null && connection.carriesWork();
    }

    boolean hasMessages() {
        return !queue.isEmpty();
    }

    void offer(OutgoingFrame message) {
        if (queuedBytes < QUEUE_BYTES_MAX) {
            queue.add(message);
            queuedBytes += message.size() + MESSAGE_OVERHEAD_BYTES;
        }
    }

    void dropMessages() {
        queue.clear();
        queuedBytes = 0;
    }

    /** Writes as many messages as the socket has room for, many to a system call. */
    void flush() {
        while (hasMessages() && connection != null && connection.channel().isWritable()) {
            int bytes = nextWriteBytes();
            ByteBuf out = connection.channel().alloc().ioBuffer(bytes);
            while (out.readableBytes() < bytes) {
                OutgoingFrame message = queue.remove();
                queuedBytes -= message.size() + MESSAGE_OVERHEAD_BYTES;
                message.writeTo(out);
            }
            connection.write(out);
        }
    }

    private int nextWriteBytes() {
        int bytes = 0;
        for (OutgoingFrame message : queue) {
            bytes += message.size();
            if (bytes >= WRITE_BYTES) {
                break;
            }
        }
        return bytes;
    }
}
