package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Finds the identifiers that a Segment object has in a place or under a name that is not read, so that its sender is told. */
final class UnreadFields {
    private static final List<SegmentField> NEVER_READ = List.of(
            SegmentField.LOOSE_EMAIL,
            SegmentField.LOOSE_PHONE,
            SegmentField.TRAITS_OTHER_EMAIL,
            SegmentField.TRAITS_OTHER_PHONE,
            SegmentField.CONTEXT_OTHER_EMAIL,
            SegmentField.CONTEXT_OTHER_PHONE,
            SegmentField.TRAITS_USER_ID,
            SegmentField.CONTEXT_USER_ID);

    private static final Map<SegmentField, byte[]> TYPES = new EnumMap<>(SegmentField.class);

    static {
        ofType("login", SegmentField.USER_ID, SegmentField.TRAITS_USER_ID, SegmentField.CONTEXT_USER_ID);
        ofType("cookie", SegmentField.ANONYMOUS_ID, SegmentField.PREVIOUS_ID);
        ofType("device", SegmentField.DEVICE_ID, SegmentField.ADVERTISING_ID);
        ofType(
                "email",
                SegmentField.LOOSE_EMAIL,
                SegmentField.TRAITS_EMAIL,
                SegmentField.CONTEXT_EMAIL,
                SegmentField.TRAITS_OTHER_EMAIL,
                SegmentField.CONTEXT_OTHER_EMAIL,
                SegmentField.PROPERTIES_EMAIL);
        ofType(
                "phone",
                SegmentField.LOOSE_PHONE,
                SegmentField.TRAITS_PHONE,
                SegmentField.CONTEXT_PHONE,
                SegmentField.TRAITS_OTHER_PHONE,
                SegmentField.CONTEXT_OTHER_PHONE,
                SegmentField.PROPERTIES_PHONE);
        ofType("external_ids", SegmentField.EXTERNAL_IDS);
    }

    private UnreadFields() {}

    /** A group's traits are a company's, and no loss. */
    static List<SubmissionBuilder.Value> of(
            SegmentFields fields, boolean isGroup, JsonScanner json, SubmissionBuilder events) {
        List<SubmissionBuilder.Value> values = new ArrayList<>(0);
        for (SegmentFields.Variant variant : fields.variants()) {
            json.seek(variant.position());
            add(variant.field(), isGroup, json, events, values);
        }
        for (int i = 0; i < NEVER_READ.size(); i++) {
            if (fields.seek(json, NEVER_READ.get(i))) {
                add(NEVER_READ.get(i), isGroup, json, events, values);
            }
        }
        return values;
    }

    private static void add(
            SegmentField field,
            boolean isGroup,
            JsonScanner json,
            SubmissionBuilder events,
            List<SubmissionBuilder.Value> values) {
        byte[] type = TYPES.get(field);
        int first = json.peek();

        if (type == null || first == 't' || first == 'f' || (isGroup && field.isWithin(SegmentField.TRAITS))) {
            return;
        }
        boolean isText = first == '"' || json.atNumber();
        try {
            if (first == '"') {
                json.readString();
            } else {
                json.readRaw();
            }
        } catch (MalformedJsonException brokenString) {
            // A field that is not read must not cost the event.
            return;
        }
        if (json.textLength() > 0) {
            values.add(events.valueOf(type, json, isText));
        }
    }

    private static void ofType(String type, SegmentField... fields) {
        for (SegmentField field : fields) {
            TYPES.put(field, type.getBytes(US_ASCII));
        }
    }
}
