package io.idgraph.client;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/** Splits a stream into lines without decoding them. */
final class ByteLines {
    private final InputStream in;
    private byte[] buffer = new byte[64 << 10];
    private int start;
    private int end;

    ByteLines(InputStream in) {
        this.in = in;
    }

    /** Without its line feed, which the last may lack. */
    byte[] next() throws IOException {
        int length = 0;
        while (true) {
            int at = lineFeedFrom(start + length);
            length = at - start;
            if (at < end) {
                return take(length, 1);
            }
            if (!fill()) {
                if (length == 0) {
                    throw new EOFException("there are no more lines");
                }
                return take(length, 0);
            }
        }
    }

    private int lineFeedFrom(int first) {
        int at = first;
        while (at < end && buffer[at] != '\n') {
            at++;
        }
        return at;
    }

    private byte[] take(int length, int skipped) {
        byte[] line = Arrays.copyOfRange(buffer, start, start + length);
        start += length + skipped;
        return line;
    }

    private boolean fill() throws IOException {
        if (end == buffer.length) {
            byte[] room = end - start > buffer.length / 2 ? new byte[2 * buffer.length] : buffer;
            System.arraycopy(buffer, start, room, 0, end - start);
            buffer = room;
            end -= start;
            start = 0;
        }
        int count = in.read(buffer, end, buffer.length - end);
        end += Math.max(0, count);
        return count >= 0;
    }
}
