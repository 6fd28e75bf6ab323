package io.idgraph.replication.log;

import io.idgraph.wire.ByteWriter;

/** A {@link FrameFile} that is put together in memory, to be written at once. */
public final class FrameBuffer {
    private final long salt;
    final ByteWriter bytes;

    FrameBuffer(long salt) {
        this.salt = salt;
        bytes = FrameFile.header(salt);
    }

    public void reserve(int moreBytes) {
        bytes.reserve(moreBytes);
    }

    public long nextOffset() {
        return bytes.size();
    }

    /** Takes a frame begun by {@link FrameFile#newFrame}. */
    public void add(ByteWriter frame) {
        FrameFile.seal(salt, nextOffset(), frame);
        bytes.raw(frame.array(), 0, frame.size());
    }
}
