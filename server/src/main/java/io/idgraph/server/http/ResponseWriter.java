package io.idgraph.server.http;

import io.idgraph.rpc.Futures;
import io.idgraph.wire.ByteWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;

/** Sends one response, whole or streamed. */
final class ResponseWriter {
    /** Hears how the sending goes. */
    interface Progress {
        /** These bytes now wait for the client to read them, and the rest of the answer holds that much memory. */
        void sending(int bytes, long heldBytes);

        /** The client has had everything so far, and it is the server's turn. */
        void producing();

        /** False means that the connection must be closed. */
        void done(boolean whole);
    }

    private final Channel channel;
    private final Application application;
    private final Progress progress;

    ResponseWriter(Channel channel, Application application, Progress progress) {
        this.channel = channel;
        this.application = application;
        this.progress = progress;
    }

    void send(HttpRequest request, Response response, boolean keepAlive) {
        boolean modern = request.protocolVersion().isKeepAliveDefault();
        BodyStream rest = response.rest();
        if (!keepAlive || (rest != null && !modern)) {
            response.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        } else if (!modern) {
            response.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
        }
        if (rest == null) {
            sendWhole(response);
            return;
        }
        if (modern) {
            response.headers().set(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
        }
        channel.write(new DefaultHttpResponse(HttpVersion.HTTP_1_1, response.status(), response.headers()));
        stream(response.body(), rest, modern);
    }

    private void sendWhole(Response response) {
        response.headers()
                .setInt(HttpHeaderNames.CONTENT_LENGTH, response.body().size());
        progress.sending(response.body().size(), 0);
        channel.writeAndFlush(new DefaultFullHttpResponse(
                        HttpVersion.HTTP_1_1,
                        response.status(),
                        wrap(response.body()),
                        response.headers(),
                        EmptyHttpHeaders.INSTANCE))
                .addListener(sent -> progress.done(sent.isSuccess()));
    }

    private void stream(ByteWriter part, BodyStream rest, boolean chunked) {
        sendPart(part, rest.heldBytes()).addListener(sent -> {
            if (!sent.isSuccess()) {
                rest.close();
                progress.done(false);
                return;
            }
            progress.producing();
            Futures.attempt(rest::next)
                    .whenCompleteAsync(
                            (next, thrown) -> {
                                if (thrown == null && next.isPresent()) {
                                    stream(next.get(), rest, chunked);
                                    return;
                                }
                                rest.close();
                                if (thrown == null) {
                                    progress.sending(0, 0);
                                    channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT)
                                            .addListener(ended -> progress.done(ended.isSuccess() && chunked));
                                } else {
                                    // The error is the last line, and the closing chunk is withheld, so no client sees
                                    // a whole answer.
                                    sendPart(application.failure(thrown).body(), 0)
                                            .addListener(_ -> progress.done(false));
                                }
                            },
                            channel.eventLoop());
        });
    }

    private ChannelFuture sendPart(ByteWriter part, long heldBytes) {
        progress.sending(part.size(), heldBytes);
        return channel.writeAndFlush(new DefaultHttpContent(wrap(part)));
    }

    private static ByteBuf wrap(ByteWriter bytes) {
        return Unpooled.wrappedBuffer(bytes.array(), 0, bytes.size());
    }
}
