package io.idgraph.graph.event;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.identifier.PackedText;
import io.idgraph.wire.ByteReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Walks a batch's events in place, without allocating. It starts before the first event. */
public final class EventCursor {
    private static final Op[] OPS = Op.values();

    private final Walk walk;
    private final ByteReader in;
    private final int[] offsets = new int[Event.IDENTIFIERS_MAX + 1];
    private int index = -1;
    private boolean hasId;
    private int op;
    private int flags;
    private int count;
    private long ts;
    private int idOffset;

    private static final class Walk {
        final ByteReader in;
        int taken;

        Walk(ByteReader in) {
            this.in = in;
        }
    }

    EventCursor(ByteReader in) {
        this(new Walk(in));
    }

    private EventCursor(Walk walk) {
        this.walk = walk;
        this.in = walk.in;
    }

    public boolean next() {
        if (!in.hasMore()) {
            return false;
        }
        byte[] bytes = in.array();
        index = walk.taken++;
        // The batch has been checked, so its bytes are read without the reader's own checks.
        int at = in.position();
        int header = bytes[at++];
        hasId = (header & EventBatch.HAS_ID) != 0;
        if ((header & EventBatch.LONG_HEADER) == EventBatch.LONG_HEADER) {
            op = header & EventBatch.COUNT_MASK;
            flags = bytes[at++];
            count = bytes[at++]; // No op has more identifiers than a varint of one byte counts.
        } else {
            op = header >> EventBatch.OP_SHIFT & EventBatch.OP_MASK;
            flags = Flags.NONE;
            count = (header & EventBatch.COUNT_MASK) + 1;
        }
        long zigzag = 0;
        for (int shift = 0, next = -1; next < 0; shift += 7) {
            next = bytes[at++];
            zigzag |= (next & 0x7FL) << shift;
        }
        ts = zigzag >>> 1 ^ -(zigzag & 1);
        idOffset = at;
        if (hasId) {
            at += 1 + PackedText.length(bytes[at], bytes, at + 1);
        }
        for (int i = 0; i < count; i++) {
            offsets[i] = at;
            at += PackedIdentifier.length(bytes, at);
        }
        offsets[count] = at;
        in.skip(at - in.position());
        return true;
    }

    /** Another cursor on the same walk: each {@link #next} takes the event after the last that either has taken. */
    public EventCursor sibling() {
        return new EventCursor(walk);
    }

    /** The event's place in its batch, from 0. */
    public int index() {
        return index;
    }

    public Op op() {
        return OPS[op];
    }

    /** Whether the event has this one of the {@link Flags}. */
    public boolean is(int flag) {
        return (flags & flag) != 0;
    }

    public long ts() {
        return ts;
    }

    /** Allocates. Only a link can be without one. */
    public @Nullable String id() {
        return hasId ? PackedText.read(array()[idOffset], array(), idOffset + 1) : null;
    }

    public int identifierCount() {
        return count;
    }

    /** The array in which {@link #identifierOffset} points. */
    public byte[] array() {
        return in.array();
    }

    /** The identifiers lie end to end; {@code identifierOffset(identifierCount())} is where the last one ends. */
    public int identifierOffset(int i) {
        return offsets[i];
    }

    public int identifierLength(int i) {
        return offsets[i + 1] - offsets[i];
    }

    public Identifier identifier(int i) {
        return Identifier.at(array(), offsets[i]);
    }

    public Event event() {
        List<Identifier> identifiers = new ArrayList<>(identifierCount());
        for (int i = 0; i < identifierCount(); i++) {
            identifiers.add(identifier(i));
        }
        return new Event(op(), id(), ts, identifiers, flags);
    }

    /** Where in {@link #array} the next event starts. */
    int nextOffset() {
        return in.position();
    }
}
