package io.idgraph.server.http;

import io.idgraph.wire.ByteWriter;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * An answer, to be sent once.
 *
 * @param headers whole lines. No name or value comes from a client, so they need no checking
 * @param rest null if the body is whole
 */
public record Response(
        HttpResponseStatus status,
        CharSequence contentType,
        String headers,
        ByteWriter body,
        @Nullable BodyStream rest) {
    /** About a third of a millisecond's writing. */
    private static final int WHOLE_BYTES_MAX = 128 << 10;

    /** Two thousand pairs of the longest identifiers. */
    private static final long USUAL_HELD_BYTES_MAX = 9 << 18;

    public static Response of(CharSequence contentType, ByteWriter body) {
        return new Response(HttpResponseStatus.OK, contentType, "", body, null);
    }

    /**
     * An answer that is streamed if it proves long.
     *
     * @param heldBytes the memory of what the writer reads, which is kept until the client has had it all
     */
    public static Response written(CharSequence contentType, long heldBytes, BodySink.Writer writer) {
        ByteWriter whole = writeIfShort(writer);
        return whole != null ? of(contentType, whole) : streamed(contentType, heldBytes, writer);
    }

    /** For an answer that is known to be long, or slow to begin. */
    public static Response streamed(CharSequence contentType, long heldBytes, BodySink.Writer writer) {
        return of(contentType, new ByteWriter(0)).followedBy(new LongBody(heldBytes, writer));
    }

    /** For fields that are made of no more than a page of pairs. They may be written twice, and on another thread. */
    public static Response json(JsonFields fields) {
        return json(USUAL_HELD_BYTES_MAX, fields);
    }

    /** See {@link #written}. */
    public static Response json(long heldBytes, JsonFields fields) {
        return written(HttpHeaderValues.APPLICATION_JSON, heldBytes, fields::writeLine);
    }

    /** The memory that the answer takes until it is sent. */
    public long heldBytes() {
        return body.size() + (rest == null ? 0 : rest.heldBytes());
    }

    /** Such a refusal sends its caller to another node, so holding it back would only add to the wait. */
    boolean asksForRetryAtOnce() {
        return headers.contains("retry-after: 0\r\n");
    }

    /** For an answer that will not be sent. */
    public void discard() {
        if (rest != null) {
            rest.close();
        }
    }

    public Response withStatus(HttpResponseStatus other) {
        return new Response(other, contentType, headers, body, rest);
    }

    public Response withHeader(String name, String value) {
        return new Response(status, contentType, headers + name + ": " + value + "\r\n", body, rest);
    }

    public Response followedBy(BodyStream stream) {
        return new Response(status, contentType, headers, body, stream);
    }

    private static @Nullable ByteWriter writeIfShort(BodySink.Writer writer) {
        var sink = new BodySink(256, WHOLE_BYTES_MAX) {
            @Override
            void passOn() throws TooLong {
                throw new TooLong();
            }
        };
        try {
            writer.writeTo(sink);
            return sink.bytes();
        } catch (TooLong e) {
            return null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static final class TooLong extends IOException {
        private static final long serialVersionUID = 1;
    }
}
