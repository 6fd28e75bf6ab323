package io.idgraph.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpEntity;
import org.jspecify.annotations.Nullable;

/** One request on a pool's connection, and then its answer's body. One thread at a time uses it, and any may cancel it. */
final class Exchange extends InputStream {
    /** After so long beyond its time, a prompt read's connection counts as dead. */
    private static final Duration SLACK = Duration.ofSeconds(1);

    private static final int USUAL_WAITS = 3;

    /** A change cannot simply be repeated, so after this long idle its connection is checked first. */
    private static final Duration TRUSTED = Duration.ofMillis(100);

    private final ConnectionPool pool;
    private final Request request;
    private final Download download;

    /** Whoever takes it out of here disposes of it. */
    private final AtomicReference<@Nullable Connection> held = new AtomicReference<>();

    private volatile boolean isCancelled;
    private InputStream body = InputStream.nullInputStream();

    Exchange(ConnectionPool pool, Request request, Download download) {
        this.pool = pool;
        this.request = request;
        this.download = download;
    }

    /** Blocks until the answer's head has come. A read that fails on an old connection is repeated on a new one. */
    ClassicHttpResponse send(ClassicHttpRequest message) throws IOException {
        Connection old = idleConnection();
        if (old != null) {
            hold(old);
            try {
                return sendOn(old, message, true);
            } catch (IOException e) {
                if (isCancelled || !request.isRead()) {
                    throw e;
                }
            }
        }
        return sendOn(pool.dial(this::hold), message, false);
    }

    /** For a body that is read as it comes. */
    void allowSilence(Duration longest) throws IOException {
        Objects.requireNonNull(held.get()).allowSilence(longest);
    }

    /** Nobody waits for the answer any more, which has been too long in coming. */
    void cancel() {
        isCancelled = true;
        fail(true);
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
        if (Thread.currentThread().isInterrupted()) {
            throw new InterruptedIOException();
        }
        int count;
        try {
            count = body.read(bytes, offset, length);
        } catch (IOException e) {
            fail(e instanceof SocketTimeoutException);
            throw e;
        }
        if (count >= 0) {
            download.arrived(count);
            return count;
        }
        body = InputStream.nullInputStream();
        Connection connection = held.getAndSet(null);
        if (connection != null) {
            pool.release(connection, request.isLookup());
        }
        return count;
    }

    /** The rest of the body is not wanted. */
    @Override
    public void close() {
        Connection connection = held.getAndSet(null);
        if (connection != null) {
            connection.close();
        }
    }

    private @Nullable Connection idleConnection() {
        Connection idle = pool.takeIdle(request.isLookup());
        if (idle != null && idle.idleSince.plus(TRUSTED).hasPassed() && !request.isRead() && idle.hasBeenClosed()) {
            pool.failed(idle, false);
            return null;
        }
        return idle;
    }

    private ClassicHttpResponse sendOn(Connection connection, ClassicHttpRequest message, boolean isOld)
            throws IOException {
        Duration promised = request.promisedWait();
        long began = System.nanoTime();
        try {
            connection.allowSilence(
                    isOld && promised != null
                            ? promised.plus(
                                    Collections.max(List.of(SLACK, connection.usualWait.multipliedBy(USUAL_WAITS))))
                            : Duration.ZERO);
            ClassicHttpResponse response = connection.exchange(message);
            connection.allowSilence(Duration.ZERO);
            if (promised != null) {
                connection.usualWait = Duration.ofNanos(System.nanoTime() - began);
            }
            HttpEntity entity = response.getEntity();
            body = entity == null ? body : entity.getContent();
            return response;
        } catch (IOException e) {
            fail(e instanceof SocketTimeoutException);
            throw e;
        }
    }

    private void hold(Connection connection) {
        held.set(connection);
        if (isCancelled) {
            close();
        }
    }

    private void fail(boolean wasSilent) {
        Connection connection = held.getAndSet(null);
        if (connection != null) {
            pool.failed(connection, wasSilent);
        }
    }
}
