package io.idgraph.server.http;

import io.idgraph.wire.ByteWriter;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpResponseStatus;
import org.jspecify.annotations.Nullable;

/**
 * An answer, to be sent once.
 *
 * @param rest null if the body is whole
 */
public record Response(
        HttpResponseStatus status,
        HttpHeaders headers,
        ByteWriter body,
        @Nullable BodyStream rest) {
    /** No header's name or value comes from a client, so they need no checking. */
    private static final HttpHeadersFactory HEADERS =
            DefaultHttpHeadersFactory.headersFactory().withValidation(false);

    public static Response of(CharSequence contentType, ByteWriter body) {
        return new Response(
                HttpResponseStatus.OK, HEADERS.newHeaders().add(HttpHeaderNames.CONTENT_TYPE, contentType), body, null);
    }

    public static Response json(JsonFields fields) {
        ByteWriter body = new ByteWriter(128);
        fields.appendTo(body);
        return of(HttpHeaderValues.APPLICATION_JSON, body.u8('\n'));
    }

    public Response withStatus(HttpResponseStatus other) {
        return new Response(other, headers, body, rest);
    }

    public Response withHeader(String name, String value) {
        headers.set(name, value);
        return this;
    }

    public Response followedBy(BodyStream stream) {
        return new Response(status, headers, body, stream);
    }
}
