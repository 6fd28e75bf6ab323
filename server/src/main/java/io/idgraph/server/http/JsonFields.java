package io.idgraph.server.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import io.idgraph.wire.ByteWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** Writes the fields of one JSON object. */
public interface JsonFields {
    JsonFactory FACTORY = JsonFactory.builder()
            .enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
            // A failed answer must not look whole.
            .disable(StreamWriteFeature.AUTO_CLOSE_CONTENT)
            .build();

    void write(JsonGenerator json) throws IOException;

    /** Writes the whole object, braces included. */
    default void writeTo(OutputStream out) throws IOException {
        try (JsonGenerator json = FACTORY.createGenerator(out)) {
            json.writeStartObject();
            write(json);
            json.writeEndObject();
        }
    }

    default void writeLine(OutputStream out) throws IOException {
        writeTo(out);
        out.write('\n');
    }

    /** Appends the whole object, braces included. */
    default void appendTo(ByteWriter out) {
        try (JsonGenerator json = generatorOn(out)) {
            json.writeStartObject();
            write(json);
            json.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A generator that puts nothing between top-level values. */
    static JsonGenerator generatorOn(ByteWriter out) throws IOException {
        OutputStream stream = new OutputStream() {
            @Override
            public void write(int value) {
                out.u8(value);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) {
                out.raw(bytes, offset, length);
            }
        };
        return FACTORY.createGenerator(stream).setRootValueSeparator(null);
    }
}
