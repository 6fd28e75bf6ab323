package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Flaw;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.VendorTypes;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Segment's events, each of which becomes one link among the identifiers of its sender. */
final class SegmentFormat implements EventFormat {
    private static final byte[] USERS = "users".getBytes(US_ASCII);
    private static final byte[] ACCOUNTS = "accounts".getBytes(US_ASCII);
    private static final Type LOGIN = new Type("login", Kind.LOGIN);
    private static final Type EMAIL = new Type("email", Kind.EMAIL);
    private static final Type PHONE = new Type("phone", Kind.PHONE);
    private static final Type DEVICE = new Type("device", Kind.DEVICE);
    private static final Type COOKIE = new Type("cookie", Kind.COOKIE);

    /** A type's name, and the kind of which an event that has it inherits nothing. */
    private static final class Type {
        final byte[] name;
        final Kind kind;

        Type(String name, Kind kind) {
            this.name = name.getBytes(UTF_8);
            this.kind = kind;
        }
    }

    /** What becomes of a field's value. */
    private enum Use {
        LINK,
        /** It may be somebody else's, so it is left out, with a remark. */
        REPORT,
        /** It is known to be a company's. */
        SKIP,
        /** It is the batch's, and counts unless the event has that kind itself. */
        INHERIT
    }

    private final @Nullable SegmentEnvelope envelope;
    private final int inheritedBytes;
    private final SegmentCall pathCall;
    private final SegmentFields own = new SegmentFields();
    private final SegmentFields external = new SegmentFields();
    private final Set<Kind> ownKinds = EnumSet.noneOf(Kind.class);

    SegmentFormat(@Nullable SegmentEnvelope envelope, SegmentCall pathCall) {
        this.inheritedBytes = envelope == null ? 0 : envelope.contextBytes();
        this.envelope = inheritedBytes == 0 ? null : envelope;
        this.pathCall = pathCall;
    }

    @Override
    public void scan(JsonScanner json, SubmissionBuilder events) {
        events.inherit(inheritedBytes);
        own.locate(json, SegmentField.ROOT);
    }

    @Override
    public void finish(JsonScanner json, SubmissionBuilder events) {
        int resume = json.position();
        try {
            new Reading(json, events).read();
        } catch (MalformedJsonException brokenString) {
            events.refuse(RefusalReason.MALFORMED_JSON);
        }
        json.seek(resume);
    }

    private static Type externalType(String spelling) {
        String name = spelling.strip().toLowerCase(Locale.ROOT);
        if (spelling.equals("user_id")) {
            return LOGIN;
        }
        if (spelling.equals("anonymous_id")) {
            return COOKIE;
        }
        if (name.contains(".") && VendorTypes.kindOf(name.replace('.', '_')) == Kind.DEVICE) {
            return DEVICE;
        }
        Kind kind = Objects.requireNonNullElse(VendorTypes.kindOf(name), Kind.of(name.replace("_sha256", "")));
        return new Type(spelling, kind);
    }

    /** The reading of the event just scanned. */
    private final class Reading {
        private final JsonScanner json;
        private final SubmissionBuilder events;
        private int ownEmails;

        Reading(JsonScanner json, SubmissionBuilder events) {
            this.json = json;
            this.events = events;
        }

        void read() {
            if (own.seek(json, SegmentField.MESSAGE_ID)) {
                events.readId(json);
            }
            SegmentCall call = call();
            ownKinds.clear();
            take(own, SegmentField.USER_ID, LOGIN, Use.LINK);
            take(own, SegmentField.ANONYMOUS_ID, COOKIE, Use.LINK);
            // Beside an anonymous ID of its own, the previous ID is likely an old login.
            boolean wasAnonymous = call == SegmentCall.ALIAS && !ownKinds.contains(Kind.COOKIE);
            take(own, SegmentField.PREVIOUS_ID, COOKIE, wasAnonymous ? Use.LINK : Use.REPORT);
            take(own, SegmentField.PROPERTIES_EMAIL, EMAIL, Use.LINK);
            takeContext(own, Use.LINK);
            take(own, SegmentField.TRAITS_EMAIL, EMAIL, useOfTraits(call));
            take(own, SegmentField.TRAITS_PHONE, PHONE, useOfTraits(call));
            take(own, SegmentField.PROPERTIES_PHONE, PHONE, Use.REPORT);
            if (envelope != null) {
                takeContext(envelope.fields(), Use.INHERIT);
            }
            events.setConfirmed(call == SegmentCall.IDENTIFY && ownEmails == 1);
            long ts = ownTime();
            if (ts == Timestamps.ABSENT) {
                events.acceptUntimedLink();
            } else {
                events.accept(Op.LINK, ts);
            }
        }

        private SegmentCall call() {
            return pathCall != SegmentCall.GROUP && own.readString(json, SegmentField.TYPE)
                    ? SegmentCall.named(json)
                    : pathCall;
        }

        /** A company's address would join all who work there. */
        private Use useOfTraits(SegmentCall call) {
            return switch (call) {
                case IDENTIFY -> Use.LINK;
                case GROUP -> Use.SKIP;
                case UNKNOWN -> Use.REPORT;
                case TRACK, PAGE, SCREEN, ALIAS -> own.has(SegmentField.GROUP_ID) ? Use.REPORT : Use.LINK;
            };
        }

        private void takeContext(SegmentFields fields, Use use) {
            take(fields, SegmentField.CONTEXT_EMAIL, EMAIL, use);
            take(fields, SegmentField.CONTEXT_PHONE, PHONE, use);
            take(fields, SegmentField.DEVICE_ID, DEVICE, use);
            SegmentFields consent =
                    own.has(SegmentField.AD_TRACKING_ENABLED) || envelope == null ? own : envelope.fields();
            if (consent.seek(json, SegmentField.AD_TRACKING_ENABLED, 't')) {
                take(fields, SegmentField.ADVERTISING_ID, DEVICE, use);
            }
            if (use == Use.LINK || !own.has(SegmentField.EXTERNAL_IDS)) {
                takeExternalIds(fields, use);
            }
        }

        private void takeExternalIds(SegmentFields fields, Use use) {
            if (!fields.seek(json, SegmentField.EXTERNAL_IDS, '[')) {
                return;
            }
            for (boolean more = json.enterArray(); more; more = json.nextElement()) {
                if (json.peek() != '{') {
                    json.skipValue();
                    continue;
                }
                external.locate(json, SegmentField.EXTERNAL);
                int resume = json.position();
                boolean hasCollection = external.readString(json, SegmentField.EXTERNAL_COLLECTION);
                boolean isUser = hasCollection && json.textIs(USERS);
                if (!hasCollection || !json.textIs(ACCOUNTS)) {
                    String type = external.readString(json, SegmentField.EXTERNAL_TYPE) ? json.textAsString() : "";
                    take(external, SegmentField.EXTERNAL_ID, externalType(type), isUser ? use : Use.REPORT);
                }
                json.seek(resume);
            }
        }

        private void take(SegmentFields fields, SegmentField field, Type type, Use use) {
            if (!fields.has(field) || (use == Use.INHERIT && ownKinds.contains(type.kind))) {
                return;
            }
            boolean isText = fields.readString(json, field) || readInteger();
            if (json.textLength() == 0) {
                return;
            }
            if (use != Use.INHERIT) {
                ownKinds.add(type.kind);
            }
            if (use == Use.SKIP) {
                return;
            }
            int valuesBefore = events.valueCount();
            if (!isText) {
                events.ignore(type.name, json, Flaw.NOT_A_STRING);
            } else if (use == Use.REPORT) {
                events.ignoreUnlessAdded(type.name, json);
            } else {
                events.addIdentifier(type.name, json);
            }
            if (type.kind == Kind.EMAIL && use != Use.INHERIT) {
                ownEmails += events.valueCount() - valuesBefore;
            }
        }

        /** Makes the next value the text, whatever it is. */
        private boolean readInteger() {
            if (json.atNumber()) {
                return json.readNumber();
            }
            json.readRaw();
            return false;
        }

        private long ownTime() {
            long receivedAt = time(SegmentField.RECEIVED_AT);
            long sentAt = receivedAt == Timestamps.ABSENT ? Timestamps.ABSENT : time(SegmentField.SENT_AT);
            return SegmentTime.own(
                    time(SegmentField.TIMESTAMP), time(SegmentField.ORIGINAL_TIMESTAMP), sentAt, receivedAt);
        }

        private long time(SegmentField field) {
            return own.seek(json, field) ? Timestamps.readIso8601(json) : Timestamps.ABSENT;
        }
    }
}
