package io.idgraph.platform;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/** A message in parts, which are copied only into the socket's buffer. Nobody may read them on, or change their bytes. */
public record Parcel(List<ByteReader> parts) {
    public static Parcel of(byte[] message) {
        return new Parcel(List.of(new ByteReader(message)));
    }

    public int size() {
        int size = 0;
        for (ByteReader part : parts) {
            size += part.remaining();
        }
        return size;
    }

    public byte[] toBytes() {
        var joined = new ByteWriter(size());
        parts.forEach(part -> joined.raw(part.array(), part.position(), part.remaining()));
        return joined.array();
    }
}
