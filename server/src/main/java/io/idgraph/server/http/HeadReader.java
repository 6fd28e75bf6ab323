package io.idgraph.server.http;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** Takes one connection's request heads out of its input, however they are cut into reads. */
final class HeadReader {
    /** Two identifiers of the greatest length fit in a request line, even with every byte escaped. */
    static final int LINE_BYTES_MAX = 8 * 1024;

    static final int HEADER_BYTES_MAX = 16 * 1024;

    // Both count from the start of the head.
    private int lineStart;
    private int searched;

    private int requestLineBytes;
    private @Nullable RequestHead last;

    /** Null until the head is all there. Throws an {@link HttpError} if it is too long or malformed. */
    @Nullable
    RequestHead read(ByteBuf input) {
        while (searched < input.readableBytes()) {
            int start = input.readerIndex();
            int newline = input.indexOf(start + searched, input.writerIndex(), (byte) '\n');
            searched = newline < 0 ? input.readableBytes() : newline + 1 - start;
            checkLength();
            if (newline < 0) {
                return null;
            }
            if (searched - lineStart > 2) {
                requestLineBytes = lineStart == 0 ? searched : requestLineBytes;
                lineStart = searched;
            } else if (lineStart == 0) {
                skipEmptyLine(input);
            } else {
                byte[] bytes = new byte[searched];
                input.readBytes(bytes);
                reset();
                last = new RequestHead(bytes, last);
                return last;
            }
        }
        return null;
    }

    /** Whether it has seen nothing of the next head. */
    boolean isAtStart() {
        return searched == 0;
    }

    /** The next read starts a head. */
    void reset() {
        lineStart = 0;
        searched = 0;
    }

    /** Some clients end a body with a line break that its length does not count. */
    private void skipEmptyLine(ByteBuf input) {
        if (searched == 2 && input.getByte(input.readerIndex()) != '\r') {
            throw RequestHead.malformed();
        }
        input.skipBytes(searched);
        searched = 0;
    }

    private void checkLength() {
        if (lineStart == 0 && searched > LINE_BYTES_MAX + 2) {
            throw new HttpError(414, "too_large", "the URL is too long");
        }
        if (lineStart > 0 && searched - requestLineBytes > HEADER_BYTES_MAX) {
            throw new HttpError(431, "too_large", "the headers are too long");
        }
    }
}
