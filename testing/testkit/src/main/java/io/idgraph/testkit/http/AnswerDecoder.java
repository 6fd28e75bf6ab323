package io.idgraph.testkit.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts a connection's bytes into answers. Netty's HTTP codec, with its objects for every header, was most of a lookup's cost. */
final class AnswerDecoder extends ByteToMessageDecoder {
    private static final String VERSION = "HTTP/1.";
    private static final int STATUS_AT = "HTTP/1.1 ".length();
    private static final int STATUS_DIGITS = 3;
    private static final int LINE_END_BYTES = 2;
    private static final int HEX = 16;

    /** An answer, and whether the node takes no more requests on its connection. */
    record Answer(Response response, boolean isLast) {}

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        int start = in.readerIndex();
        Answer answer = read(in);
        if (answer == null) {
            in.readerIndex(start);
        } else {
            out.add(answer);
        }
    }

    /** Each of these gives null until all its bytes have come. */
    private static @Nullable Answer read(ByteBuf in) {
        String first = readLine(in);
        if (first == null) {
            return null;
        }
        if (!first.startsWith(VERSION)) {
            throw new DecoderException("the answer is not HTTP");
        }
        int status = Integer.parseInt(first, STATUS_AT, STATUS_AT + STATUS_DIGITS, 10);
        int length = 0;
        boolean isChunked = false;
        boolean isLast = false;
        for (String line = readLine(in); line != null; line = readLine(in)) {
            if (line.isEmpty()) {
                byte[] body = isChunked ? readChunks(in) : readBytes(in, length);
                return body == null ? null : new Answer(new Response(status, body), isLast);
            }
            if (begins(line, "content-length:")) {
                length = Integer.parseInt(line.substring(line.indexOf(':') + 1).strip());
            }
            isChunked |= begins(line, "transfer-encoding:");
            isLast |= begins(line, "connection: close");
        }
        return null;
    }

    private static byte @Nullable [] readChunks(ByteBuf in) {
        List<ByteBuf> chunks = new ArrayList<>();
        for (String line = readLine(in); line != null; line = readLine(in)) {
            int size = Integer.parseInt(line, HEX);
            if (in.readableBytes() < size + LINE_END_BYTES) {
                return null;
            }
            chunks.add(in.readSlice(size));
            in.skipBytes(LINE_END_BYTES);
            if (size == 0) {
                ByteBuf body = Unpooled.buffer();
                chunks.forEach(body::writeBytes);
                return ByteBufUtil.getBytes(body);
            }
        }
        return null;
    }

    private static byte @Nullable [] readBytes(ByteBuf in, int length) {
        if (in.readableBytes() < length) {
            return null;
        }
        byte[] bytes = new byte[length];
        in.readBytes(bytes);
        return bytes;
    }

    private static @Nullable String readLine(ByteBuf in) {
        int length = in.bytesBefore((byte) '\r');
        if (length < 0 || in.readableBytes() < length + LINE_END_BYTES) {
            return null;
        }
        String line = in.readString(length, ISO_8859_1);
        in.skipBytes(LINE_END_BYTES);
        return line;
    }

    private static boolean begins(String line, String start) {
        return line.regionMatches(true, 0, start, 0, start.length());
    }
}
