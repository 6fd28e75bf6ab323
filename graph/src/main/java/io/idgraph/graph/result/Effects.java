package io.idgraph.graph.result;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The events that did more than raise marks, with what they did to their pairs. This is a stored format. Its rows lie end to
 * end and need no others, so they can be cut anywhere:
 *
 * <pre>
 * row   the position, as a varint; a blob with the event and its origin; a blob of notes
 * note  a {@link Kind}; a byte with the places of the pair's ends among the event's identifiers; after
 *       {@link Kind#BEFORE}, a position as a varint and a byte with a set of {@link Was}
 * </pre>
 */
public final class Effects {
    public static final byte[] NONE = {};

    private static final Kind[] KINDS = Kind.values();

    /** The ordinal is stored. */
    public enum Kind {
        /** It was neither linked nor held. */
        HELD,
        /** The same. */
        LINKED,
        LINKED_AFTER_HOLD,
        /** It was linked until a block cut it. */
        LINKED_AFTER_CUT,
        /** From the fifth edition, beside one of the last three: its ends were in one profile already. */
        WITHIN,
        /**
         * From the fifth edition, for a pair that was held or introduced until now, and for each of an unlink or a hold.
         * From the sixth, also for one that was {@link Was#UNCONFIRMED}.
         */
        BEFORE,
        /** From the fifth edition, beside one that links: it introduced a login and an email. */
        INTRODUCES;

        public boolean links() {
            return this == LINKED || wasHeld();
        }

        public boolean wasHeld() {
            return this == LINKED_AFTER_HOLD || this == LINKED_AFTER_CUT;
        }
    }

    /** With {@link Kind#BEFORE} it has the position that ended the pair's link, or 0, and a set of {@link Was}. */
    public record Note(Kind kind, int first, int second, long until, int was) {}

    /** The cursor is before its only event. */
    public record Row(long position, EventCursor event, ByteReader packedNotes) {
        public static Row read(ByteReader in) {
            return new Row(in.varint(), EventCursor.readOne(in), in.nested());
        }

        public List<Note> notes() {
            List<Note> notes = new ArrayList<>();
            for (ByteReader in = packedNotes.fork(); in.hasMore(); ) {
                Kind kind = in.constant(KINDS);
                int places = in.u8();
                long until = kind == Kind.BEFORE ? in.varint() : 0;
                int was = kind == Kind.BEFORE ? in.u8() : 0;
                notes.add(new Note(kind, places / Event.IDENTIFIERS_MAX, places % Event.IDENTIFIERS_MAX, until, was));
            }
            return notes;
        }
    }

    private Effects() {}

    /** Passes over a row, and gives its position. */
    public static long skipRow(ByteReader in) {
        long position = in.varint();
        in.skip(in.count());
        in.skip(in.count());
        return position;
    }

    public static final class Writer {
        private final ByteWriter rows = new ByteWriter(0);
        private final ByteWriter notes = new ByteWriter(0);
        private long lastPosition;

        /** For the event that is added next. */
        public void note(Kind kind, int first, int second) {
            notes.constant(kind).u8(first * Event.IDENTIFIERS_MAX + second);
        }

        public void noteBefore(int first, int second, long linkedUntil, int was) {
            note(Kind.BEFORE, first, second);
            notes.varint(linkedUntil).u8(was);
        }

        public void add(long position, EventCursor event) {
            lastPosition = position;
            event.writeOne(rows.varint(position));
            rows.varint(notes.size()).raw(notes.array(), 0, notes.size());
            notes.resize(0);
        }

        public long lastPosition() {
            return lastPosition;
        }

        public int byteSize() {
            return rows.size();
        }

        public byte[] toBytes() {
            return rows.size() == 0 ? NONE : rows.toBytes();
        }

        public void clear() {
            rows.resize(0);
        }
    }
}
