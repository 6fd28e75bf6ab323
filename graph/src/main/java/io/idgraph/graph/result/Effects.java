package io.idgraph.graph.result;

import io.idgraph.graph.event.Event;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * What the log says of the events that did more than raise marks. This is a stored format, whose rows lie end to end:
 *
 * <pre>
 * row    the event's position, as a varint; any number of notes; 0
 * note   a {@link Note}; a byte with two places in the event's list of identifiers
 * </pre>
 */
public final class Effects {
    public static final byte[] NONE = {};

    private static final Note[] NOTES = Note.values();

    /** The ordinal is stored. */
    public enum Note {
        END,
        /** The pair was not linked before, and is now. */
        LINKED,
        /** The pair was not held before, and is now. */
        HELD,
        /** The identifier has been erased and does not count here, so the log must not spell it. */
        HIDDEN,
        /** A row with a hidden identifier is of an effective event only if it has some other note, if only this. */
        CHANGED
    }

    /** A note about the identifiers at two places, which are the same if it is about one. */
    public record Noted(Note note, int first, int second) {}

    private Effects() {}

    /** Reads the rest of a row, after its position. */
    public static List<Noted> readNotes(ByteReader in) {
        List<Noted> notes = new ArrayList<>();
        for (Note note = in.constant(NOTES); note != Note.END; note = in.constant(NOTES)) {
            int places = in.u8();
            notes.add(new Noted(note, places / Event.IDENTIFIERS_MAX, places % Event.IDENTIFIERS_MAX));
        }
        return notes;
    }

    /** Passes over the rest of a row, after its position. */
    public static void skipNotes(ByteReader in) {
        while (in.u8() != Note.END.ordinal()) {
            in.u8();
        }
    }

    public static boolean hidesAny(byte[] effects) {
        for (var in = new ByteReader(effects); in.hasMore(); ) {
            in.varint();
            for (int note = in.u8(); note != Note.END.ordinal(); in.u8(), note = in.u8()) {
                if (note == Note.HIDDEN.ordinal()) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Collects the effects of a row of events. */
    public static final class Writer {
        private final ByteWriter out = new ByteWriter();
        private long lastPosition;

        private long lastHidden;

        /** Says that the event did more than raise marks, as do {@link #linked} and {@link #held}. */
        public void changed(long position) {
            if (position == lastHidden) {
                note(position, Note.CHANGED, 0, 0);
            } else {
                beginRow(position);
            }
        }

        public void add(long position, Noted noted) {
            note(position, noted.note(), noted.first(), noted.second());
        }

        public void linked(long position, int first, int second) {
            note(position, Note.LINKED, first, second);
        }

        public void held(long position, int first, int second) {
            note(position, Note.HELD, first, second);
        }

        public void hidden(long position, int place) {
            if (position == lastPosition && position != lastHidden) {
                note(position, Note.CHANGED, 0, 0);
            }
            lastHidden = position;
            note(position, Note.HIDDEN, place, place);
        }

        private void beginRow(long position) {
            if (position != lastPosition) {
                lastPosition = position;
                out.varint(position).constant(Note.END);
            }
        }

        private void note(long position, Note note, int first, int second) {
            beginRow(position);
            out.resize(out.size() - 1);
            out.constant(note).u8(first * Event.IDENTIFIERS_MAX + second).constant(Note.END);
        }

        public void clear() {
            out.resize(0);
            lastPosition = 0;
            lastHidden = 0;
        }

        public byte[] toBytes() {
            return out.size() == 0 ? NONE : out.toBytes();
        }
    }
}
