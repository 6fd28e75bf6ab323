package io.idgraph.server.http;

import io.idgraph.wire.ByteWriter;
import java.io.IOException;
import java.io.OutputStream;

/** Takes an answer of any length, and passes it on in parts. */
public abstract class BodySink extends OutputStream {
    private final ByteWriter bytes;
    private final int partBytes;

    BodySink(int expectedBytes, int partBytes) {
        this.bytes = new ByteWriter(Math.min(expectedBytes, partBytes));
        this.partBytes = partBytes;
    }

    /** Writes an answer. It may be run twice, and on another thread, so it must only read what no longer changes. */
    public interface Writer {
        void writeTo(BodySink sink) throws IOException;
    }

    /** For writing directly. Call {@link #passOnIfFull} every few kilobytes. */
    public final ByteWriter bytes() {
        return bytes;
    }

    public final void passOnIfFull() throws IOException {
        if (bytes.size() >= partBytes) {
            passOn();
        }
    }

    @Override
    public final void write(int value) throws IOException {
        bytes.u8(value);
        passOnIfFull();
    }

    @Override
    public final void write(byte[] source, int offset, int length) throws IOException {
        bytes.raw(source, offset, length);
        passOnIfFull();
    }

    abstract void passOn() throws IOException;
}
