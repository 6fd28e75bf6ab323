package io.idgraph.server.http;

import static io.netty.handler.codec.http.HttpHeaderValues.APPLICATION_JSON;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.io.NumberOutput;
import io.idgraph.platform.InternalErrors;
import io.idgraph.rpc.Futures;
import io.idgraph.wire.ByteWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import org.jspecify.annotations.Nullable;

/** Sends one response, whole or streamed. */
final class ResponseWriter {
    /** Hears how the sending goes. */
    interface Progress {
        /** These bytes now wait for the client to read them, and the rest of the answer holds that much memory. */
        void sending(int bytes, long heldBytes);

        /** The client has had everything so far, and it is the server's turn. */
        void producing();

        /** Runs the write at once, or later on the same thread. */
        void whenWritable(Runnable write);

        /** Runs the flush at once, or together with others before the thread next waits. */
        void flushSoon(Runnable flush);

        /** False means that the connection must be closed. */
        void done(boolean whole);
    }

    /** A larger body is not worth copying behind its head. */
    private static final int COPIED_BYTES_MAX = 8 << 10;

    private static final int NUMBER_CHARS_MAX = 20;
    private static final byte[] LINE_BREAK = ascii("\r\n");
    private static final byte[] END_OF_HEAD = ascii("\r\n\r\n");
    private static final byte[] CONTENT_LENGTH = ascii("content-length: ");
    private static final byte[] CHUNKED = ascii("transfer-encoding: chunked\r\n");
    private static final byte[] CLOSE = ascii("connection: close\r\n");
    private static final byte[] KEEP_ALIVE = ascii("connection: keep-alive\r\n");
    private static final byte[] LAST_CHUNK = ascii("0\r\n\r\n");
    private static final byte[] CONTINUE = ascii("HTTP/1.1 100 Continue\r\n\r\n");
    private static final byte[] JSON_OK = opening(HttpResponseStatus.OK, APPLICATION_JSON);
    private static final byte[] JSON_NOT_FOUND = opening(HttpResponseStatus.NOT_FOUND, APPLICATION_JSON);

    private final Channel channel;
    private final Application application;
    private final Progress progress;

    /** Whether the last streamed bytes left a line unfinished. */
    private boolean isInLine;

    ResponseWriter(Channel channel, Application application, Progress progress) {
        this.channel = channel;
        this.application = application;
        this.progress = progress;
    }

    void sendContinue() {
        channel.writeAndFlush(Unpooled.wrappedBuffer(CONTINUE));
    }

    /** The head is put together in {@code out}, which must be empty. */
    void send(RequestHead request, Response response, boolean keepAlive, ByteWriter out) {
        BodyStream rest = response.rest();
        writeOpening(response, out);
        if (!keepAlive || (rest != null && !request.isModern())) {
            out.raw(CLOSE);
        } else if (!request.isModern()) {
            out.raw(KEEP_ALIVE);
        }
        boolean headOnly = request.method().equals(HttpMethod.HEAD);
        if (rest == null) {
            sendWhole(endWithLength(response, out), headOnly ? new ByteWriter(0) : response.body(), true);
            return;
        }
        (request.isModern() ? out.raw(CHUNKED) : out).raw(LINE_BREAK);
        if (headOnly) {
            rest.close();
            sendWhole(out, new ByteWriter(0), request.isModern());
        } else {
            channel.write(copyOf(out));
            isInLine = false;
            stream(response.body(), rest, request.isModern());
        }
    }

    /** Appends a response that is not streamed, and keeps its connection alive. */
    static void writeWhole(Response response, ByteWriter out) {
        writeOpening(response, out);
        endWithLength(response, out)
                .raw(response.body().array(), 0, response.body().size());
    }

    private static void writeOpening(Response response, ByteWriter out) {
        out.raw(openingOf(response)).raw(DateHeader.now());
        if (!response.headers().isEmpty()) {
            out.raw(ascii(response.headers()));
        }
    }

    private static ByteWriter endWithLength(Response response, ByteWriter out) {
        out.raw(CONTENT_LENGTH).reserve(NUMBER_CHARS_MAX);
        out.resize(NumberOutput.outputInt(response.body().size(), out.array(), out.size()));
        return out.raw(END_OF_HEAD);
    }

    private void sendWhole(ByteWriter head, ByteWriter body, boolean reusable) {
        ChannelFuture sent;
        if (body.size() <= COPIED_BYTES_MAX) {
            sent = channel.write(copyOf(head.raw(body.array(), 0, body.size())));
        } else {
            channel.write(copyOf(head));
            sent = channel.write(wrap(body));
        }
        int bytes = body.size();
        progress.flushSoon(() -> {
            channel.flush();
            if (sent.isDone()) {
                progress.done(sent.isSuccess() && reusable);
            } else {
                progress.sending(bytes, 0);
                sent.addListener(_ -> progress.done(sent.isSuccess() && reusable));
            }
        });
    }

    private void stream(ByteWriter part, BodyStream rest, boolean chunked) {
        if (part.size() > 0) {
            isInLine = part.array()[part.size() - 1] != '\n';
        }
        sendPart(part, rest.heldBytes(), chunked).addListener(sent -> {
            if (sent.isSuccess()) {
                progress.producing();
                InternalErrors.whenDone(
                        Futures.attempt(rest::next),
                        (next, thrown) -> channel.eventLoop()
                                .execute(() -> progress.whenWritable(() ->
                                        carryOn(thrown == null ? next.orElse(null) : null, thrown, rest, chunked))));
            } else {
                rest.close();
                progress.done(false);
            }
        });
    }

    private void carryOn(@Nullable ByteWriter part, @Nullable Throwable thrown, BodyStream rest, boolean chunked) {
        if (part != null) {
            stream(part, rest, chunked);
            return;
        }
        rest.close();
        if (thrown != null) {
            // The error is the last line, and the closing chunk is withheld, so no client sees a whole answer.
            ByteWriter error = application.failure(thrown).body();
            ByteWriter line = isInLine ? new ByteWriter().u8('\n').raw(error.array(), 0, error.size()) : error;
            sendPart(line, 0, chunked).addListener(_ -> progress.done(false));
        } else if (chunked) {
            progress.sending(0, 0);
            channel.writeAndFlush(Unpooled.wrappedBuffer(LAST_CHUNK))
                    .addListener(sent -> progress.done(sent.isSuccess()));
        } else {
            progress.done(false);
        }
    }

    private ChannelFuture sendPart(ByteWriter part, long heldBytes, boolean chunked) {
        progress.sending(part.size(), heldBytes);
        if (!chunked || part.size() == 0) {
            return channel.writeAndFlush(wrap(part));
        }
        channel.write(Unpooled.wrappedBuffer(ascii(Integer.toHexString(part.size()) + "\r\n")));
        channel.write(wrap(part));
        return channel.writeAndFlush(Unpooled.wrappedBuffer(LINE_BREAK));
    }

    private ByteBuf copyOf(ByteWriter bytes) {
        return copyOf(bytes, channel);
    }

    static ByteBuf copyOf(ByteWriter bytes, Channel channel) {
        return channel.alloc().ioBuffer(bytes.size()).writeBytes(bytes.array(), 0, bytes.size());
    }

    private static ByteBuf wrap(ByteWriter bytes) {
        return Unpooled.wrappedBuffer(bytes.array(), 0, bytes.size());
    }

    private static byte[] openingOf(Response response) {
        int status = APPLICATION_JSON.contentEquals(response.contentType())
                ? response.status().code()
                : 0;
        return switch (status) {
            case 200 -> JSON_OK;
            case 404 -> JSON_NOT_FOUND;
            default -> opening(response.status(), response.contentType());
        };
    }

    private static byte[] opening(HttpResponseStatus status, CharSequence contentType) {
        return ascii("HTTP/1.1 " + status + "\r\ncontent-type: " + contentType + "\r\n");
    }

    private static byte[] ascii(String text) {
        return text.getBytes(US_ASCII);
    }
}
