package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Flaw;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Segment's events, each of which becomes one link among the identifiers of its sender. */
final class SegmentFormat implements EventFormat {
    private static final byte[] LOGIN = "login".getBytes(US_ASCII);
    private static final byte[] EMAIL = "email".getBytes(US_ASCII);
    private static final byte[] PHONE = "phone".getBytes(US_ASCII);
    private static final byte[] DEVICE = "device".getBytes(US_ASCII);
    private static final byte[] COOKIE = "cookie".getBytes(US_ASCII);
    private static final byte[] USER_ID = "user_id".getBytes(US_ASCII);
    private static final byte[] ANONYMOUS_ID = "anonymous_id".getBytes(US_ASCII);
    private static final byte[] GROUP = "group".getBytes(US_ASCII);
    private static final byte[] USERS = "users".getBytes(US_ASCII);

    private final int[] inherited;
    private final int inheritedBytes;
    private final boolean allAreGroups;
    /** By {@link SegmentField} ordinal. No value can be at 0, so that means absent. */
    private final int[] positions = new int[SegmentField.COUNT];

    SegmentFormat(@Nullable SegmentEnvelope envelope, boolean allAreGroups) {
        this.inherited = envelope == null ? new int[SegmentField.COUNT] : envelope.contextPositions();
        this.inheritedBytes = envelope == null ? 0 : envelope.contextBytes();
        this.allAreGroups = allAreGroups;
    }

    @Override
    public void scan(JsonScanner json, SubmissionBuilder events) {
        events.inherit(inheritedBytes);
        System.arraycopy(inherited, 0, positions, 0, positions.length);
        SegmentField.ROOT.locateChildren(json, positions);
    }

    @Override
    public void finish(JsonScanner json, SubmissionBuilder events) {
        int resume = json.position();
        if (seek(json, SegmentField.MESSAGE_ID)) {
            events.readId(json);
        }
        add(json, events, LOGIN, SegmentField.USER_ID);
        // A group's traits describe a company. Its address would join all who work there.
        if (!allAreGroups && !is(json, SegmentField.TYPE, GROUP)) {
            add(json, events, EMAIL, SegmentField.TRAITS_EMAIL);
            add(json, events, PHONE, SegmentField.TRAITS_PHONE);
        }
        add(json, events, EMAIL, SegmentField.PROPERTIES_EMAIL);
        add(json, events, EMAIL, SegmentField.CONTEXT_EMAIL);
        add(json, events, PHONE, SegmentField.CONTEXT_PHONE);
        add(json, events, DEVICE, SegmentField.DEVICE_ID);
        if (seek(json, SegmentField.AD_TRACKING_ENABLED) && json.peek() == 't') {
            add(json, events, DEVICE, SegmentField.ADVERTISING_ID);
        }
        add(json, events, COOKIE, SegmentField.ANONYMOUS_ID);
        addExternalIds(json, events);
        events.accept(Op.LINK, ownTime(json));
        json.seek(resume);
    }

    /**
     * The time must be the same on every delivery, or a retry could outrank its own retraction. A vendor's server,
     * which adds receivedAt, shifts timestamp by the delay in sending. Before that, timestamp is what the caller set.
     */
    private long ownTime(JsonScanner json) {
        boolean corrected = seek(json, SegmentField.RECEIVED_AT);
        boolean found = (corrected && seek(json, SegmentField.ORIGINAL_TIMESTAMP))
                || seek(json, SegmentField.TIMESTAMP)
                || seek(json, SegmentField.ORIGINAL_TIMESTAMP);
        return found ? Timestamps.read(json) : 0;
    }

    private void addExternalIds(JsonScanner json, SubmissionBuilder events) {
        if (!seek(json, SegmentField.EXTERNAL_IDS) || json.peek() != '[') {
            return;
        }
        for (boolean more = json.enterArray(); more; more = json.nextElement()) {
            if (json.peek() != '{') {
                json.skipValue();
                continue;
            }
            Arrays.fill(positions, SegmentField.EXTERNAL.ordinal(), positions.length, 0);
            SegmentField.EXTERNAL.locateChildren(json, positions);
            int resume = json.position();
            if (is(json, SegmentField.EXTERNAL_COLLECTION, USERS) && readString(json, SegmentField.EXTERNAL_TYPE)) {
                add(json, events, externalType(json), SegmentField.EXTERNAL_ID);
            }
            json.seek(resume);
        }
    }

    private static byte[] externalType(JsonScanner json) {
        if (json.textIs(USER_ID)) {
            return LOGIN;
        }
        return json.textIs(ANONYMOUS_ID) ? COOKIE : Arrays.copyOfRange(json.text(), json.textStart(), json.textEnd());
    }

    private void add(JsonScanner json, SubmissionBuilder events, byte[] type, SegmentField field) {
        if (!seek(json, field)) {
            return;
        }
        boolean usable = false;
        if (json.peek() == '"') {
            json.readString();
            usable = true;
        } else if (json.atNumber()) {
            usable = json.readNumber();
        } else {
            json.readRaw();
        }
        if (!usable) {
            events.ignore(type, json, Flaw.NOT_A_STRING);
        } else if (json.textLength() > 0) {
            events.addIdentifier(type, json);
        }
    }

    private boolean is(JsonScanner json, SegmentField field, byte[] expected) {
        return readString(json, field) && json.textIs(expected);
    }

    private boolean readString(JsonScanner json, SegmentField field) {
        if (!seek(json, field) || json.peek() != '"') {
            return false;
        }
        json.readString();
        return true;
    }

    private boolean seek(JsonScanner json, SegmentField field) {
        int position = positions[field.ordinal()];
        if (position != 0) {
            json.seek(position);
        }
        return position != 0;
    }
}
