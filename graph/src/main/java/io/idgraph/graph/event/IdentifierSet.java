package io.idgraph.graph.event;

import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.wire.ByteWriter;

/** Gathers one event's identifiers, in their stored order and each once. It is reused from event to event. */
public final class IdentifierSet {
    private final ByteWriter packed = new ByteWriter(256);
    private final int[] offsets = new int[Event.IDENTIFIERS_MAX];
    private final int[] lengths = new int[Event.IDENTIFIERS_MAX];
    private int size;
    private boolean overflowed;

    /** Adds a copy of the packed identifier at {@code offset}. An address takes the place of its hash. Returns whether it is one more. */
    public boolean add(byte[] bytes, int offset) {
        int other = placeOfOtherSpelling(bytes, offset);
        if (other >= 0 && HashedEmails.isHash(bytes, offset)) {
            return false;
        }
        if (other >= 0) {
            System.arraycopy(offsets, other + 1, offsets, other, --size - other);
            System.arraycopy(lengths, other + 1, lengths, other, size - other);
        }
        int place = size;
        while (place > 0) {
            int order = PackedIdentifier.compare(packed.array(), offsets[place - 1], bytes, offset);
            if (order == 0) {
                return false;
            }
            if (order < 0) {
                break;
            }
            place--;
        }
        if (size == offsets.length) {
            overflowed = true;
            return false;
        }
        for (int i = size++; i > place; i--) {
            offsets[i] = offsets[i - 1];
            lengths[i] = lengths[i - 1];
        }
        offsets[place] = packed.size();
        lengths[place] = PackedIdentifier.length(bytes, offset);
        packed.raw(bytes, offset, lengths[place]);
        return other < 0;
    }

    public boolean contains(byte[] bytes, int offset) {
        return placeOf(bytes, offset) >= 0;
    }

    /** In either spelling, or -1. */
    public int placeOf(byte[] bytes, int offset) {
        for (int i = 0; i < size; i++) {
            if (PackedIdentifier.compare(packed.array(), offsets[i], bytes, offset) == 0) {
                return i;
            }
        }
        return placeOfOtherSpelling(bytes, offset);
    }

    public int size() {
        return size;
    }

    /** Whether more distinct identifiers were added than an event may have. */
    public boolean overflowed() {
        return overflowed;
    }

    public void clear() {
        packed.resize(0);
        size = 0;
        overflowed = false;
    }

    private int placeOfOtherSpelling(byte[] bytes, int offset) {
        for (int i = 0; i < size && HashedEmails.isEither(bytes, offset); i++) {
            if (HashedEmails.areAddressAndHash(packed.array(), offsets[i], bytes, offset)) {
                return i;
            }
        }
        return -1;
    }

    void writeTo(ByteWriter out) {
        for (int i = 0; i < size; i++) {
            out.raw(packed.array(), offsets[i], lengths[i]);
        }
    }
}
