package io.idgraph.graph.event;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.identifier.PackedText;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Walks a batch's events in place, without allocating. It starts before the first event. */
public final class EventCursor {
    private static final Op[] OPS = Op.values();

    private static final byte[] NOTHING = {};

    private final int[] offsets = new int[Event.IDENTIFIERS_MAX + 1];
    private byte[] bytes = NOTHING;
    private int startOffset;
    private int nextOffset;
    private int end;
    private int index = -1;
    private boolean hasId;
    private int op;
    private int flags;
    private int count;
    private long ts;
    private int idOffset;

    /** Of the last mark of origin that was passed, or 0. */
    private int originOffset;

    /** Leaves it without events, and lets go of the last batch. */
    public void clear() {
        start(NOTHING, 0, 0);
    }

    void start(byte[] batch, int from, int to) {
        bytes = batch;
        nextOffset = from;
        end = to;
        index = -1;
        originOffset = 0;
    }

    /** Moves to the event after the other cursor's, which stays where it is. */
    public boolean nextAfter(EventCursor other) {
        follow(other);
        return next();
    }

    /** Makes the other cursor's next event this one's next too. */
    public void follow(EventCursor other) {
        bytes = other.bytes;
        nextOffset = other.nextOffset;
        end = other.end;
        index = other.index;
        originOffset = other.originOffset;
    }

    public boolean next() {
        if (nextOffset == end) {
            return false;
        }
        index++;
        // The batch has been checked, so its bytes are read without a reader's checks.
        int at = nextOffset;
        int header = bytes[at++];
        while (header == EventBatch.ORIGIN) {
            originOffset = at;
            at += Origin.BYTES;
            header = bytes[at++];
        }
        startOffset = at - 1;
        if (header == Stubs.HEADER) {
            return nextIsStub(at);
        }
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
        if (at <= startOffset) { // Or a walk would never end.
            throw new IllegalStateException("a batch that was not checked has a negative length");
        }
        if (at > end) {
            throw new MalformedException("a batch is cut short");
        }
        nextOffset = at;
        return true;
    }

    /** From a stub, moves to the last of those that follow it at once. Returns how many it has passed. */
    public int skipToLastStub() {
        int length = nextOffset - startOffset; // One lane keeps all of a batch's repeats.
        int passed = 0;
        for (; nextOffset + length <= end && bytes[nextOffset] == Stubs.HEADER; passed++) {
            nextOffset += length;
        }
        index += passed;
        startOffset = nextOffset - length;
        return passed;
    }

    private boolean nextIsStub(int keeperOffset) {
        int at = keeperOffset;
        while (bytes[at] < 0) {
            at++;
        }
        hasId = false;
        op = Op.LINK.ordinal();
        flags = Flags.NONE;
        count = 0;
        nextOffset = at + 1;
        offsets[0] = nextOffset;
        if (nextOffset > end) {
            throw new MalformedException("a batch is cut short");
        }
        return true;
    }

    /** Whether it is one of the {@link Stubs}: a link with no identifiers and no time. */
    public boolean isStub() {
        return bytes[startOffset] == Stubs.HEADER;
    }

    /** The shard that keeps a stub's event. */
    public int keeper() {
        return new ByteReader(bytes, startOffset + 1, nextOffset - startOffset - 1).smallVarint();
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
        return bytes;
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

    /** Null for events that an earlier release saved. */
    public @Nullable Origin origin() {
        return originOffset == 0 ? null : Origin.at(bytes, originOffset);
    }

    /** Whether its next event is this one of that batch. */
    public boolean isBefore(EventBatch batch, int event) {
        return index == event - 1 && batch.endsAt(bytes, end);
    }

    /** Passes over the next events, and writes them as a batch of their own, as {@link EventBatch#writeTo} would. */
    public void copyNext(int events, ByteWriter out) {
        int start = nextOffset;
        int origin = events == 0 || bytes[start] == EventBatch.ORIGIN ? 0 : originOffset;
        boolean links = false;
        for (int i = 0; i < events; i++) {
            next();
            links |= op() == Op.LINK;
        }
        int markBytes = origin == 0 ? 0 : 1 + Origin.BYTES;
        out.varint(Integer.BYTES + markBytes + nextOffset - start).i32(EventBatch.header(events, links));
        out.raw(bytes, Math.max(0, origin - 1), markBytes).raw(bytes, start, nextOffset - start);
    }

    /** Where in {@link #array} the event starts, after any mark of origin. */
    int startOffset() {
        return startOffset;
    }

    int nextOffset() {
        return nextOffset;
    }
}
