package io.idgraph.graph.event;

import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.identifier.PackedText;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.MalformedException;

/** Tests all that {@link EventCursor} and the rules take for granted of an {@link EventBatch}. */
final class BatchCheck {
    private static final Op[] OPS = Op.values();

    private BatchCheck() {}

    /** Returns the batch's {@link EventWeight}, which would else take a second walk. */
    static long run(ByteReader in) {
        int header = in.i32();
        int count = 0;
        boolean hasLinks = false;
        boolean hasMarkers = false;
        long weight = 0;
        for (; in.hasMore(); count++) {
            int first = in.u8();
            if (Origin.isMarker(first)) {
                require(count == 0 || hasMarkers, "only some of a batch's events have a marker");
                hasMarkers = true;
                in.skip(Origin.markerBytes(first) - 1);
                first = in.u8();
            }
            Op op = opOf(first);
            hasLinks |= op == Op.LINK;
            weight += skipEvent(first, op, in);
        }
        require(count > 0 && count <= EventBatch.EVENTS_MAX, "a batch is empty or has too many events");
        require(header == EventBatch.header(count, hasLinks), "a batch's header disagrees with its events");
        return weight;
    }

    private static boolean isLong(int header) {
        return (header & EventBatch.LONG_HEADER) == EventBatch.LONG_HEADER;
    }

    private static Op opOf(int header) {
        int code = isLong(header) ? header & EventBatch.COUNT_MASK : header >> EventBatch.OP_SHIFT & EventBatch.OP_MASK;
        require(code < OPS.length, "an event has an unknown op");
        return OPS[code];
    }

    /** Returns its weight. */
    private static long skipEvent(int header, Op op, ByteReader in) {
        boolean isLong = isLong(header);
        int flags = isLong ? in.u8() : Flags.NONE;
        int known = Flags.KNOWN
                | (op == Op.LINK
                        ? EventBatch.HAS_EXTRA | ((flags & EventBatch.HAS_EXTRA) == 0 ? 0 : Flags.HAS_SENT_HASH)
                        : op == Op.ERASE ? EventBatch.HAS_EXTRA | Flags.IF_ONE_PERSON : 0);
        require((flags & ~known) == 0, "an event has an unknown flag");
        int identifiers = isLong ? in.u8() : (header & EventBatch.COUNT_MASK) + 1;
        in.zigzag();
        if ((flags & EventBatch.HAS_EXTRA) != 0) {
            in.zigzag();
            if (op == Op.ERASE) {
                in.zigzag();
            }
        }
        if ((header & EventBatch.HAS_ID) != 0) {
            PackedText.skipChecked(in.u8(), in);
        } else {
            require(op == Op.LINK, "an event lacks its ID");
        }
        require(identifiers <= Event.IDENTIFIERS_MAX, "an event has too many identifiers");
        require(identifiers >= op.fewestIdentifiers(), "an event has too few identifiers");
        int start = in.position();
        skipIdentifiers(identifiers, in);
        return op == Op.BLOCK ? EventWeight.REQUEST_MAX : EventWeight.of(identifiers, in.position() - start);
    }

    private static void skipIdentifiers(int count, ByteReader in) {
        int first = in.position();
        int previous = 0;
        for (int i = 0; i < count; i++) {
            int start = in.position();
            PackedIdentifier.skipChecked(in);
            require(
                    i == 0
                            || PackedIdentifier.compare(in.array(), previous, in.array(), start) < 0
                            || Fingerprint.isAt(in.array(), previous)
                            || Fingerprint.isAt(in.array(), start),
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
