package io.idgraph.graph.table;

import java.util.Objects;

/** A record where it lies in its table. Valid until the table next changes or gives another. */
public final class InPlace {
    private long address;
    private int length;

    /** Changes records, and uses no table meanwhile. */
    public interface Editor {
        /** Gets the index of the record's key. Returns false to decline the record. */
        boolean edit(InPlace record, int index);
    }

    InPlace() {}

    public int getUnsignedByte(int offset) {
        return Native.getByte(address + Objects.checkIndex(offset, length)) & 0xFF;
    }

    public long getLong(int offset) {
        return Native.getLong(address + Objects.checkIndex(offset, length - Long.BYTES + 1));
    }

    public void putLong(int offset, long value) {
        Native.putLong(address + Objects.checkIndex(offset, length - Long.BYTES + 1), value);
    }

    InPlace pointAt(long newAddress, int newLength) {
        address = newAddress;
        length = newLength;
        return this;
    }
}
