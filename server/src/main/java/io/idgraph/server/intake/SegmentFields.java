package io.idgraph.server.intake;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** Where the known fields of one Segment object lie in a body. */
final class SegmentFields {
    private static final int VARIANTS_MAX = 64;

    /** By {@link SegmentField} ordinal. No value can be at 0, so that means absent. */
    private final int[] positions = new int[SegmentField.COUNT];

    /** Fields that were found under another name than Segment's, such as {@code traits.Email}. */
    private final List<Variant> variants = new ArrayList<>();

    record Variant(SegmentField field, int position) {}

    /** Consumes an object, and forgets the last one. */
    void locate(JsonScanner json, SegmentField root) {
        Arrays.fill(positions, 0);
        variants.clear();
        root.locateChildren(json, this, false);
    }

    void note(SegmentField field, int position, boolean isVariant) {
        if (!isVariant) {
            positions[field.ordinal()] = position;
        } else if (variants.size() < VARIANTS_MAX) {
            variants.add(new Variant(field, position));
        }
    }

    List<Variant> variants() {
        return variants;
    }

    /** Lets the first variant of each of these fields stand in for it, where it is absent. */
    void adopt(Predicate<SegmentField> isAdopted) {
        for (int i = 0; i < variants.size(); i++) {
            Variant variant = variants.get(i);
            if (!has(variant.field) && isAdopted.test(variant.field)) {
                positions[variant.field.ordinal()] = variant.position;
                variants.remove(i--);
            }
        }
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

    boolean namesOtherThan(Recipient recipient, JsonScanner json) {
        for (int i = 0; i < variants.size(); i++) {
            if (variants.get(i).field == SegmentField.TENANT) {
                json.seek(variants.get(i).position);
                if (recipient.isOtherThan(json)) {
                    return true;
                }
            }
        }
        return seek(json, SegmentField.TENANT) && recipient.isOtherThan(json);
    }
}
