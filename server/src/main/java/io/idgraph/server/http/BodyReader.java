package io.idgraph.server.http;

import io.netty.buffer.ByteBuf;
import java.util.HexFormat;

/** Tells the bytes of one connection's bodies from their framing, which is a length or else chunks. */
final class BodyReader {
    private static final int SIZE_DIGITS_MAX = 15;

    private enum Expect {
        SIZE,
        DATA,
        END_OF_DATA,
        TRAILER,
        NOTHING
    }

    private Expect expect = Expect.NOTHING;
    private boolean chunked;
    private long dataLeft;
    private int trailerBytes;

    /** How much of an unfinished line has been seen to hold no line break. */
    private int searched;

    void begin(RequestHead head) {
        chunked = head.isChunked();
        dataLeft = head.contentLength();
        trailerBytes = 0;
        expect = chunked ? Expect.SIZE : dataLeft > 0 ? Expect.DATA : Expect.NOTHING;
    }

    /** Whether the input has more than the rest of this body, and the line break that some clients add. */
    boolean isFollowedIn(ByteBuf input) {
        return (isDone() || !chunked) && input.readableBytes() > dataLeft + 2;
    }

    boolean isDone() {
        return expect == Expect.NOTHING;
    }

    /**
     * Passes over framing, and says how many of the bytes that follow are the body's. The caller must take them. Throws
     * a 400 if the framing is broken.
     */
    int nextBytes(ByteBuf input) {
        while (expect != Expect.DATA) {
            int length = isDone() ? -1 : lineLength(input);
            if (length < 0) {
                return 0;
            }
            takeLine(input, length);
            input.skipBytes(length + 2);
        }
        int bytes = (int) Math.min(dataLeft, input.readableBytes());
        dataLeft -= bytes;
        if (dataLeft == 0) {
            expect = chunked ? Expect.END_OF_DATA : Expect.NOTHING;
        }
        return bytes;
    }

    private void takeLine(ByteBuf input, int length) {
        if (expect == Expect.SIZE) {
            dataLeft = size(input, length);
            expect = dataLeft > 0 ? Expect.DATA : Expect.TRAILER;
        } else if (expect == Expect.END_OF_DATA) {
            require(length == 0);
            expect = Expect.SIZE;
        } else {
            trailerBytes += length + 2;
            require(trailerBytes <= HeadReader.HEADER_BYTES_MAX);
            expect = length == 0 ? Expect.NOTHING : Expect.TRAILER;
        }
    }

    /** Without its line break, or -1 if that has not come. */
    private int lineLength(ByteBuf input) {
        int start = input.readerIndex();
        for (; searched + 1 < input.readableBytes(); searched++) {
            int c = input.getUnsignedByte(start + searched);
            if (c == '\r') {
                require(input.getByte(start + searched + 1) == '\n');
                int length = searched;
                searched = 0;
                return length;
            }
            require((c >= ' ' || c == '\t') && searched < HeadReader.LINE_BYTES_MAX);
        }
        return -1;
    }

    /** An extension may follow the size, and is passed over. */
    private static long size(ByteBuf input, int lineLength) {
        int start = input.readerIndex();
        long size = 0;
        int at = 0;
        for (; at < lineLength && HexFormat.isHexDigit(input.getByte(start + at)); at++) {
            size = size << 4 | HexFormat.fromHexDigit(input.getByte(start + at));
        }
        require(at > 0 && at <= SIZE_DIGITS_MAX);
        while (at < lineLength && input.getByte(start + at) == ' ') {
            at++;
        }
        require(at == lineLength || input.getByte(start + at) == ';');
        return size;
    }

    private static void require(boolean valid) {
        if (!valid) {
            throw RequestHead.malformed();
        }
    }
}
