package io.idgraph.platform.system;

import io.idgraph.platform.Network.Lane;
import io.idgraph.platform.Parcel;
import io.idgraph.wire.ByteReader;
import io.netty.buffer.ByteBuf;

/** A {@link Frame} whose body is still in parts. */
record OutgoingFrame(int kind, Parcel body, int size) {
    OutgoingFrame(int kind, Parcel body) {
        this(kind, body, Frame.HEADER_BYTES + body.size());
    }

    static OutgoingFrame message(Lane lane, Parcel body) {
        return new OutgoingFrame(Frame.FIRST_LANE + lane.ordinal(), body);
    }

    ByteBuf writeTo(ByteBuf out) {
        out.writeInt(size - Frame.HEADER_BYTES).writeByte(kind);
        for (ByteReader part : body.parts()) {
            out.writeBytes(part.array(), part.position(), part.remaining());
        }
        return out;
    }
}
