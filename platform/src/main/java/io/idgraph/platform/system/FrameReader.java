package io.idgraph.platform.system;

import io.idgraph.wire.MalformedException;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** Copies socket input straight into each frame's body. Netty's decoders would first gather it in a second buffer. */
final class FrameReader {
    private long header;
    private int headerBytes;
    private @Nullable Frame partial;
    private int bodyBytes;

    /** Returns the next frame, or null having used up the input. */
    @Nullable
    Frame read(ByteBuf in, int bodyBytesMax) {
        Frame frame = partial != null ? partial : readHeader(in, bodyBytesMax);
        if (frame == null) {
            return null;
        }
        int length = Math.min(in.readableBytes(), frame.body().length - bodyBytes);
        in.readBytes(frame.body(), bodyBytes, length);
        bodyBytes += length;
        partial = bodyBytes < frame.body().length ? frame : null;
        return partial == null ? frame : null;
    }

    boolean isInMidFrame() {
        return partial != null;
    }

    private @Nullable Frame readHeader(ByteBuf in, int bodyBytesMax) {
        for (; headerBytes < Frame.HEADER_BYTES; headerBytes++) {
            if (!in.isReadable()) {
                return null;
            }
            header = header << Byte.SIZE | in.readUnsignedByte();
        }
        long length = header >>> Byte.SIZE;
        if (length > bodyBytesMax) {
            throw new MalformedException("it sent a frame of " + length + " bytes");
        }
        Frame frame = new Frame((int) (header & 0xFF), new byte[(int) length]);
        header = 0;
        headerBytes = 0;
        bodyBytes = 0;
        return frame;
    }
}
