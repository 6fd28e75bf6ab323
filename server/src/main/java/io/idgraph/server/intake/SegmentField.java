package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The parts of Segment's JSON that matter, as a tree. Fields come in any order, so they are found first and read later.
 */
enum SegmentField {
    ROOT(null, ""),
    BATCH(ROOT, "batch"),
    WRITE_KEY(ROOT, "writeKey"),
    TYPE(ROOT, "type"),
    MESSAGE_ID(ROOT, "messageId"),
    TIMESTAMP(ROOT, "timestamp"),
    ORIGINAL_TIMESTAMP(ROOT, "originalTimestamp"),
    SENT_AT(ROOT, "sentAt"),
    RECEIVED_AT(ROOT, "receivedAt"),
    USER_ID(ROOT, "userId"),
    ANONYMOUS_ID(ROOT, "anonymousId"),
    PREVIOUS_ID(ROOT, "previousId"),
    GROUP_ID(ROOT, "groupId"),
    TRAITS(ROOT, "traits"),
    TRAITS_EMAIL(TRAITS, "email"),
    TRAITS_PHONE(TRAITS, "phone"),
    PROPERTIES(ROOT, "properties"),
    PROPERTIES_EMAIL(PROPERTIES, "email"),
    PROPERTIES_PHONE(PROPERTIES, "phone"),
    CONTEXT(ROOT, "context"),
    CONTEXT_TRAITS(CONTEXT, "traits"),
    CONTEXT_EMAIL(CONTEXT_TRAITS, "email"),
    CONTEXT_PHONE(CONTEXT_TRAITS, "phone"),
    DEVICE(CONTEXT, "device"),
    DEVICE_ID(DEVICE, "id"),
    ADVERTISING_ID(DEVICE, "advertisingId"),
    AD_TRACKING_ENABLED(DEVICE, "adTrackingEnabled"),
    EXTERNAL_IDS(CONTEXT, "externalIds"),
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

    private final @Nullable SegmentField parent;

    @SuppressWarnings("ImmutableEnumChecker") // Never changed, and never handed out.
    private final byte[] key;

    SegmentField(@Nullable SegmentField parent, String key) {
        this.parent = parent;
        this.key = key.getBytes(US_ASCII);
    }

    /**
     * Consumes this field's object, and notes by ordinal where each known field below it has a value that is not null.
     */
    void locateChildren(JsonScanner json, int[] positions) {
        for (boolean more = json.enterObject(); more; more = json.nextField()) {
            SegmentField child = childNamed(json);
            int first = json.peek();
            if (child != null && first != 'n') {
                positions[child.ordinal()] = json.position();
            }
            if (child != null && first == '{') {
                child.locateChildren(json, positions);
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

    private @Nullable SegmentField childNamed(JsonScanner json) {
        for (SegmentField child : CHILDREN[ordinal()]) {
            if (json.textIs(child.key)) {
                return child;
            }
        }
        return null;
    }
}
