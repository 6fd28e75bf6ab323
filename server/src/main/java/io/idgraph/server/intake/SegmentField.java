package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The parts of Segment's JSON that matter, as a tree. Fields come in any order, so they are found first and read later.
 */
enum SegmentField {
    ROOT(null, ""),
    BATCH(ROOT, "batch"),
    WRITE_KEY(ROOT, "writeKey"),
    TENANT(ROOT, "tenant", new FieldNames("tenant")),
    ENVELOPE(ROOT, "payload", FieldNames.ENVELOPES),
    LOOSE_EMAIL(ROOT, "email", FieldNames.EMAILS),
    LOOSE_PHONE(ROOT, "phone", FieldNames.PHONES),
    TYPE(ROOT, "type", new FieldNames("type")),
    MESSAGE_ID(ROOT, "messageId"),
    TIMESTAMP(ROOT, "timestamp"),
    ORIGINAL_TIMESTAMP(ROOT, "originalTimestamp"),
    SENT_AT(ROOT, "sentAt"),
    RECEIVED_AT(ROOT, "receivedAt"),
    USER_ID(ROOT, "userId", new FieldNames("userid")),
    ANONYMOUS_ID(ROOT, "anonymousId", new FieldNames("anonymousid")),
    PREVIOUS_ID(ROOT, "previousId", new FieldNames("previousid")),
    GROUP_ID(ROOT, "groupId", new FieldNames("groupid")),
    TRAITS(ROOT, "traits", new FieldNames("traits")),
    TRAITS_EMAIL(TRAITS, "email", FieldNames.EMAILS),
    TRAITS_PHONE(TRAITS, "phone", FieldNames.PHONES),
    TRAITS_OTHER_EMAIL(TRAITS, "mail", FieldNames.OTHER_EMAILS),
    TRAITS_OTHER_PHONE(TRAITS, "tel", FieldNames.OTHER_PHONES),
    TRAITS_USER_ID(TRAITS, "userId", new FieldNames("userid")),
    PROPERTIES(ROOT, "properties", new FieldNames("properties")),
    PROPERTIES_EMAIL(PROPERTIES, "email", FieldNames.EMAILS),
    PROPERTIES_PHONE(PROPERTIES, "phone", FieldNames.PHONES),
    CONTEXT(ROOT, "context", new FieldNames("context")),
    CONTEXT_TRAITS(CONTEXT, "traits", new FieldNames("traits")),
    CONTEXT_EMAIL(CONTEXT_TRAITS, "email", FieldNames.EMAILS),
    CONTEXT_PHONE(CONTEXT_TRAITS, "phone", FieldNames.PHONES),
    CONTEXT_OTHER_EMAIL(CONTEXT_TRAITS, "mail", FieldNames.OTHER_EMAILS),
    CONTEXT_OTHER_PHONE(CONTEXT_TRAITS, "tel", FieldNames.OTHER_PHONES),
    CONTEXT_USER_ID(CONTEXT_TRAITS, "userId", new FieldNames("userid")),
    DEVICE(CONTEXT, "device", new FieldNames("device")),
    DEVICE_ID(DEVICE, "id", new FieldNames("id")),
    ADVERTISING_ID(DEVICE, "advertisingId", new FieldNames("advertisingid")),
    AD_TRACKING_ENABLED(DEVICE, "adTrackingEnabled", new FieldNames("adtrackingenabled")),
    EXTERNAL_IDS(CONTEXT, "externalIds", new FieldNames("externalids")),
    LIBRARY(CONTEXT, "library"),
    LIBRARY_NAME(LIBRARY, "name"),
    LIBRARY_VERSION(LIBRARY, "version"),
    /** The root of one element of {@link #EXTERNAL_IDS}. */
    EXTERNAL(null, ""),
    EXTERNAL_ID(EXTERNAL, "id"),
    EXTERNAL_TYPE(EXTERNAL, "type"),
    EXTERNAL_COLLECTION(EXTERNAL, "collection");

    static final int COUNT = values().length;

    private static final SegmentField[][] CHILDREN = Arrays.stream(values())
            .map(field -> Arrays.stream(values())
                    .filter(child -> child.parent == field)
                    .toArray(SegmentField[]::new))
            .toArray(SegmentField[][]::new);

    /** By parent and first byte, the children that a name may stand for. Most of an event's names are unknown. */
    private static final SegmentField[][][] CANDIDATES = Arrays.stream(CHILDREN)
            .map(children -> IntStream.range(0, 128)
                    .mapToObj(first -> Arrays.stream(children)
                            .filter(child -> child.key[0] == first || child.otherNames.mayStartWith(first))
                            .toArray(SegmentField[]::new))
                    .toArray(SegmentField[][]::new))
            .toArray(SegmentField[][][]::new);

    private final @Nullable SegmentField parent;

    @SuppressWarnings("ImmutableEnumChecker") // Never changed, and never handed out.
    private final byte[] key;

    @SuppressWarnings("ImmutableEnumChecker") // It has no way to change.
    private final FieldNames otherNames;

    SegmentField(@Nullable SegmentField parent, String key) {
        this(parent, key, new FieldNames());
    }

    SegmentField(@Nullable SegmentField parent, String key, FieldNames otherNames) {
        this.parent = parent;
        this.key = key.getBytes(US_ASCII);
        this.otherNames = otherNames;
    }

    /** Consumes this field's object, and notes where each known field below it has a value that is not null. */
    void locateChildren(JsonScanner json, SegmentFields found, boolean isUnderOtherName) {
        for (boolean more = json.enterObject(); more; more = json.nextField()) {
            SegmentField[] candidates =
                    CANDIDATES[ordinal()][json.textLength() == 0 ? 0 : json.text()[json.textStart()] & 127];
            SegmentField child = named(candidates, json);
            boolean isVariant = isUnderOtherName || child == null;
            child = child == null ? otherwiseNamed(candidates, json) : child;
            int first = json.peek();
            // A flag such as "mobile": true is no identifier.
            boolean isStrayFlag = isVariant && child != AD_TRACKING_ENABLED && (first == 't' || first == 'f');
            if (child != null && first != 'n' && !isStrayFlag) {
                found.note(child, json.position(), isVariant);
            }
            if (child != null && first == '{') {
                child.locateChildren(json, found, isVariant);
            } else {
                json.skipValue();
            }
        }
    }

    boolean isLeaf() {
        return CHILDREN[ordinal()].length == 0;
    }

    boolean isWithin(SegmentField ancestor) {
        return parent != null && (parent == ancestor || parent.isWithin(ancestor));
    }

    private static @Nullable SegmentField named(SegmentField[] candidates, JsonScanner json) {
        for (SegmentField child : candidates) {
            if (json.textIs(child.key)) {
                return child;
            }
        }
        return null;
    }

    private static @Nullable SegmentField otherwiseNamed(SegmentField[] candidates, JsonScanner json) {
        for (SegmentField child : candidates) {
            if (child.otherNames.match(json)) {
                return child;
            }
        }
        return null;
    }
}
