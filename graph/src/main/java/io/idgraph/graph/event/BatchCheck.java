package io.idgraph.graph.event;

import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.identifier.PackedText;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.MalformedException;

/** Tests all that {@link EventCursor} and the rules take for granted of an {@link EventBatch}. */
final class BatchCheck {
    private static final Op[] OPS = Op.values();

    private BatchCheck() {}

    static void run(ByteReader in) {
        int header = in.i32();
        int count = 0;
        boolean hasLinks = false;
        for (; in.hasMore(); count++) {
            hasLinks |= skipEvent(in) == Op.LINK;
        }
        require(count > 0 && count <= EventBatch.EVENTS_MAX, "a batch is empty or has too many events");
        require(header == EventBatch.header(count, hasLinks), "a batch's header disagrees with its events");
    }

    private static Op skipEvent(ByteReader in) {
        int header = in.u8();
        boolean isLong = (header & EventBatch.LONG_HEADER) == EventBatch.LONG_HEADER;
        int code = isLong ? header & EventBatch.COUNT_MASK : header >> EventBatch.OP_SHIFT & EventBatch.OP_MASK;
        require(code < OPS.length, "an event has an unknown op");
        Op op = OPS[code];
        int flags = isLong ? in.u8() : Flags.NONE;
        int known = Flags.KNOWN | (op == Op.LINK ? EventBatch.HAS_IGNORED_TS : 0);
        require((flags & ~known) == 0, "an event has an unknown flag");
        int identifiers = isLong ? in.u8() : (header & EventBatch.COUNT_MASK) + 1;
        in.zigzag();
        if ((flags & EventBatch.HAS_IGNORED_TS) != 0) {
            in.zigzag();
        }
        if ((header & EventBatch.HAS_ID) != 0) {
            PackedText.skipChecked(in.u8(), in);
        } else {
            require(op == Op.LINK, "an event lacks its ID");
        }
        require(identifiers <= Event.IDENTIFIERS_MAX, "an event has too many identifiers");
        require(identifiers >= op.fewestIdentifiers(), "an event has too few identifiers");
        skipIdentifiers(identifiers, in);
        return op;
    }

    private static void skipIdentifiers(int count, ByteReader in) {
        int first = in.position();
        int previous = 0;
        for (int i = 0; i < count; i++) {
            int start = in.position();
            PackedIdentifier.skipChecked(in);
            require(
                    i == 0 || PackedIdentifier.compare(in.array(), previous, in.array(), start) < 0,
                    "an event's identifiers repeat or are out of order");
            if (HashedEmails.isHash(in.array(), start)) {
                requireNoAddressOf(in.array(), start, first);
            }
            previous = start;
        }
    }

    /** Addresses sort before hashes. */
    private static void requireNoAddressOf(byte[] bytes, int hash, int first) {
        for (int at = first; at < hash; at += PackedIdentifier.length(bytes, at)) {
            require(!HashedEmails.areAddressAndHash(bytes, at, bytes, hash), "an event spells an email in two ways");
        }
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new MalformedException(otherwise);
        }
    }
}
