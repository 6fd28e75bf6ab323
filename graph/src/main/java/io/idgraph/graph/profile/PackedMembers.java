package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.LittleEndian;
import java.util.AbstractList;
import java.util.Iterator;
import java.util.Objects;

/**
 * A profile's members as they travel. Passing a quarter of a million on costs one copy, and none becomes an object
 * until it is looked at. It is made for iterating: {@link #get} walks from the start.
 */
final class PackedMembers extends AbstractList<Identifier> {
    private final byte[] bytes;
    private final int start;
    private final int length;
    private final int count;

    /** Shares the reader's array. */
    PackedMembers(ByteReader in) {
        count = in.i32();
        length = in.i32();
        bytes = in.array();
        start = in.skip(length);
    }

    /** Leaves room for what {@link #end} fills in, and returns where the members start. */
    static int begin(ByteWriter out) {
        return out.i32(0).i32(0).size();
    }

    static void end(ByteWriter out, int start, int count) {
        LittleEndian.putInt(out.array(), start - 2 * Integer.BYTES, count);
        LittleEndian.putInt(out.array(), start - Integer.BYTES, out.size() - start);
    }

    int byteSize() {
        return length;
    }

    void writeTo(ByteWriter out) {
        out.i32(count).i32(length).raw(bytes, start, length);
    }

    @Override
    public int size() {
        return count;
    }

    @Override
    public Identifier get(int index) {
        int at = start;
        for (int left = Objects.checkIndex(index, count); left > 0; left--) {
            at += PackedIdentifier.length(bytes, at);
        }
        return Identifier.at(bytes, at);
    }

    @Override
    public Iterator<Identifier> iterator() {
        var in = new ByteReader(bytes, start, length);
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return in.hasMore();
            }

            @Override
            public Identifier next() {
                return Identifier.read(in);
            }
        };
    }
}
