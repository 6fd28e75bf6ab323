package io.idgraph.server.intake;

import java.util.Arrays;

/** Where the known fields of one Segment object lie in a body. */
final class SegmentFields {
    /** By {@link SegmentField} ordinal. No value can be at 0, so that means absent. */
    private final int[] positions = new int[SegmentField.COUNT];

    /** Consumes an object, and forgets the last one. */
    void locate(JsonScanner json, SegmentField root) {
        Arrays.fill(positions, 0);
        root.locateChildren(json, positions);
    }

    boolean has(SegmentField field) {
        return positions[field.ordinal()] != 0;
    }

    /** Makes the field's value the scanner's next, if there is one. */
    boolean seek(JsonScanner json, SegmentField field) {
        if (has(field)) {
            json.seek(positions[field.ordinal()]);
        }
        return has(field);
    }

    /** The same, for a value that starts with this character. */
    boolean seek(JsonScanner json, SegmentField field, char first) {
        return seek(json, field) && json.peek() == first;
    }

    /** Makes the field the scanner's text, if it is a string. */
    boolean readString(JsonScanner json, SegmentField field) {
        boolean isString = seek(json, field, '"');
        if (isString) {
            json.readString();
        }
        return isString;
    }
}
