package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.control.api.Feature;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Flaw;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.LowerCase;
import io.idgraph.graph.identifier.VendorTypes;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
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
    private static final Type PREVIOUS_COOKIE = new Type("cookie", Kind.COOKIE, true);
    private static final Type VENDORS_DEVICE = new Type("device", Kind.DEVICE, true);

    /** A type's name, and the kind of which an event that has it inherits nothing. */
    private static final class Type {
        final byte[] name;
        final Kind kind;

        /** Whether the releases of the first edition left this out. */
        final boolean isLaterAddition;

        Type(String name, Kind kind) {
            this(name, kind, false);
        }

        Type(String name, Kind kind, boolean isLaterAddition) {
            this.name = name.getBytes(UTF_8);
            this.kind = kind;
            this.isLaterAddition = isLaterAddition;
        }
    }

    /** Takes a field that has a value of this type. */
    private interface Taker {
        void take(SegmentFields fields, SegmentField field, Type type, Use use);
    }

    /** A value of the batch's context. It is normalised once, however many events inherit it. */
    private record Inherited(
            SegmentField field, Kind kind, boolean isLaterAddition, Use use, SubmissionBuilder.Value value) {}

    /** What becomes of a field's value. */
    private enum Use {
        LINK,
        /** It may be somebody else's, so it is left out, with a remark. */
        REPORT,
        /** It is known to be a company's. */
        SKIP
    }

    private final @Nullable SegmentEnvelope envelope;
    private final @Nullable SegmentFields ofBatch;
    private final int inheritedBytes;
    private final SegmentCall pathCall;
    private final SegmentSdk sdkOfBatch;
    private final long batchSentAt;
    private final SegmentFields own = new SegmentFields();
    private final SegmentFields external = new SegmentFields();
    private final Set<Kind> ownKinds = EnumSet.noneOf(Kind.class);
    private @Nullable Set<Inherited> inherited;
    private boolean isBatchRead;
    private boolean isOtherTenantsBatch;

    SegmentFormat(@Nullable SegmentEnvelope envelope, SegmentCall pathCall) {
        this.inheritedBytes = envelope == null ? 0 : envelope.contextBytes();
        this.envelope = inheritedBytes == 0 ? null : envelope;
        this.ofBatch = envelope == null ? null : envelope.fields();
        this.pathCall = pathCall;
        this.sdkOfBatch = envelope == null ? SegmentSdk.OTHER : envelope.sdk();
        this.batchSentAt = envelope == null ? Timestamps.ABSENT : envelope.sentAt();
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
        String name = LowerCase.of(spelling.strip());
        if (spelling.equals("user_id")) {
            return LOGIN;
        }
        if (spelling.equals("anonymous_id")) {
            return COOKIE;
        }
        if (name.contains(".") && VendorTypes.kindOf(name.replace('.', '_')) == Kind.DEVICE) {
            return VENDORS_DEVICE;
        }
        Kind kind = Objects.requireNonNullElse(VendorTypes.kindOf(name), Kind.of(name.replace("_sha256", "")));
        return new Type(spelling, kind);
    }

    private static boolean isContactOfContext(SegmentField field) {
        return field == SegmentField.CONTEXT_EMAIL || field == SegmentField.CONTEXT_PHONE;
    }

    /** The reading of the event just scanned. */
    private final class Reading {
        private final JsonScanner json;
        private final SubmissionBuilder events;
        private final boolean leavesOutCompanies;
        private int ownEmails;
        private int ownPhones;
        private boolean inheritsContact;
        private boolean namesSendersEmail;

        /** A redelivery that named more than the first delivery did could get round a retraction. */
        private boolean mayDateFromFirstEdition;

        private SegmentCall call = SegmentCall.UNKNOWN;
        private SegmentSdk sdk = SegmentSdk.OTHER;

        /** An {@code identify} confirms its traits, whatever else it has. Not if 0.5.1 may have saved it unconfirmed. */
        private boolean putsTraitsFirst;

        Reading(JsonScanner json, SubmissionBuilder events) {
            this.json = json;
            this.events = events;
            this.leavesOutCompanies = Feature.COMPANY_CONTACTS.isOnAt(events.level());
        }

        void read() {
            if (own.seek(json, SegmentField.MESSAGE_ID)) {
                events.readId(json);
            }
            // Read as an event it would be saved for its context's sake, without the events that it holds.
            if (own.seek(json, SegmentField.BATCH, '[')) {
                events.refuse(RefusalReason.BATCH_AS_EVENT);
                return;
            }
            List<SubmissionBuilder.Value> unreadOfBatch = readBatch();
            if (isOtherTenantsBatch || own.namesOtherThan(events.recipient(), json)) {
                events.refuse(RefusalReason.OTHER_TENANT);
                return;
            }
            SegmentTime time = time();
            long ts = time.own();
            boolean isUntimed =
                    ts == Timestamps.ABSENT || ts == Timestamps.INVALID || time.isFromWrongClock(events.nowMillis());
            mayDateFromFirstEdition = events.recipient().mayDateFromFirstEdition(ts);
            if (!own.variants().isEmpty() && !events.recipient().mayDateFromThirdEdition(isUntimed ? 0 : ts)) {
                // Properties may be a friend's, so no more of them are read.
                own.adopt(field -> !field.isWithin(SegmentField.PROPERTIES));
            }
            call = call();
            putsTraitsFirst =
                    call == SegmentCall.IDENTIFY && !events.recipient().mayDateFromFifthEdition(isUntimed ? 0 : ts);
            takeOwn();
            if (envelope != null) {
                inherit(envelope.fields());
            }
            events.setConfirmed(
                    call == SegmentCall.IDENTIFY && (ownEmails == 1 || givesOnlyAPhone(isUntimed ? 0 : ts)));
            for (SubmissionBuilder.Value value : UnreadFields.of(own, call == SegmentCall.GROUP, json, events)) {
                events.ignoreUnlessAdded(value);
            }
            for (SubmissionBuilder.Value value : unreadOfBatch) {
                events.ignoreUnlessAdded(value);
            }
            if (events.valueCount() == 0 && isEnvelope()) {
                events.refuse(RefusalReason.IN_ENVELOPE);
            } else if (time.isBeyondAnyClock(events.nowMillis())) {
                events.refuse(RefusalReason.FUTURE_TS);
            } else if (isUntimed) {
                long later = time.atLaterDelivery();
                events.setIgnoredTs(later == Timestamps.INVALID ? Timestamps.ABSENT : later);
                events.acceptUntimedLink();
            } else if (time.isUnsure(events.nowMillis()) || hasDateOfDigits()) {
                events.acceptUnsureLink(ts);
            } else {
                events.accept(Op.LINK, ts);
            }
        }

        /** A redelivery must not confirm what the first delivery did not. */
        private boolean givesOnlyAPhone(long ts) {
            return ownEmails == 0
                    && ownPhones == 1
                    && !inheritsContact
                    && !events.recipient().mayDateFromFourthEdition(ts);
        }

        /** Looks at the batch's own fields once, and gives the first event those that are not read. */
        private List<SubmissionBuilder.Value> readBatch() {
            if (ofBatch == null || isBatchRead) {
                return List.of();
            }
            isBatchRead = true;
            isOtherTenantsBatch = ofBatch.namesOtherThan(events.recipient(), json);
            return UnreadFields.of(ofBatch, false, json, events);
        }

        private boolean isEnvelope() {
            own.adopt(field -> field == SegmentField.ENVELOPE);
            return own.has(SegmentField.ENVELOPE) && !own.has(SegmentField.MESSAGE_ID);
        }

        private void takeOwn() {
            ownKinds.clear();
            take(own, SegmentField.USER_ID, LOGIN, Use.LINK);
            sdk = own.has(SegmentField.LIBRARY_NAME) ? SegmentSdk.namedIn(own, json) : sdkOfBatch;
            boolean isMadeUp = sdk.mayHaveMadeUpAnonymousId(call, own, json);
            take(own, SegmentField.ANONYMOUS_ID, COOKIE, isMadeUp ? Use.REPORT : Use.LINK);
            // Beside an anonymous ID of its own, the previous ID is likely an old login.
            boolean wasAnonymous = call == SegmentCall.ALIAS && !ownKinds.contains(Kind.COOKIE);
            take(own, SegmentField.PREVIOUS_ID, PREVIOUS_COOKIE, wasAnonymous ? Use.LINK : Use.REPORT);
            walkContext(own, this::takeOfOwnContext);
            take(own, SegmentField.TRAITS_EMAIL, EMAIL, useOfTraits());
            take(own, SegmentField.TRAITS_PHONE, PHONE, useOfTraits());
            // Beside the sender's own address it is a friend's, as in an invitation.
            boolean isFriends = namesSendersEmail || batchNamesAnotherEmail();
            boolean isCompanys = leavesOutCompanies && call == SegmentCall.GROUP;
            take(own, SegmentField.PROPERTIES_EMAIL, EMAIL, isFriends || isCompanys ? Use.REPORT : Use.LINK);
            take(own, SegmentField.PROPERTIES_PHONE, PHONE, Use.REPORT);
        }

        /** Whether the event would inherit an address other than the one in its properties. */
        private boolean batchNamesAnotherEmail() {
            if (envelope == null || !own.readString(json, SegmentField.PROPERTIES_EMAIL)) {
                return false;
            }
            Identifier inProperties = events.valueOf(EMAIL.name, json, true).identifier();
            return inheritedFrom(envelope.fields()).stream()
                    .filter(value -> value.field == SegmentField.CONTEXT_EMAIL && inherits(value))
                    .filter(email -> email.value.isWellFormed())
                    .anyMatch(email -> !Objects.equals(email.value.identifier(), inProperties)
                            || mayBeCompanys(email.field, email.value));
        }

        private Set<Inherited> inheritedFrom(SegmentFields context) {
            if (inherited == null) {
                inherited = normalise(context);
            }
            return inherited;
        }

        private void takeOfOwnContext(SegmentFields fields, SegmentField field, Type type, Use use) {
            SubmissionBuilder.Value contact = mayDoubt(field) ? valueIn(own, field, type) : null;
            if (contact != null && (mayBeCompanys(field, contact) || isOutdated(field, contact))) {
                take(fields, field, type, Use.REPORT);
                // It may be hers all the same, and an address beside it a friend's.
                namesSendersEmail |= type.kind == Kind.EMAIL && contact.isWellFormed();
            } else if (field != SegmentField.ADVERTISING_ID || allowsAdTracking()) {
                take(fields, field, type, use);
            }
        }

        /** Spares most events a second normalisation. */
        private boolean mayDoubt(SegmentField field) {
            return isContactOfContext(field)
                    && (sdk == SegmentSdk.GROUP_IN_CONTEXT
                            || own.has(SegmentField.GROUP_ID)
                            || own.has(SegmentField.TRAITS));
        }

        /**
         * After a {@code group} call, Jitsu's SDK mixes its traits into the context of all but these two calls. The
         * group's ID tells that also of forks and relays. Segment's and RudderStack's put only the user's traits there.
         */
        private boolean mayBeCompanys(SegmentField field, SubmissionBuilder.Value value) {
            if (!leavesOutCompanies || !isContactOfContext(field)) {
                return false;
            }
            return switch (call) {
                case IDENTIFY -> false;
                case GROUP -> {
                    SubmissionBuilder.Value ofGroup = traitBeside(field);
                    yield ofGroup != null && Objects.equals(ofGroup.identifier(), value.identifier());
                }
                case TRACK, PAGE, SCREEN, ALIAS, UNKNOWN ->
                    sdk == SegmentSdk.GROUP_IN_CONTEXT
                            || (own.has(SegmentField.GROUP_ID)
                                    && !(own.readString(json, SegmentField.GROUP_ID) && json.textLength() == 0));
            };
        }

        /** An SDK's context can still have the address that an {@code identify} replaces. */
        private boolean isOutdated(SegmentField field, SubmissionBuilder.Value value) {
            SubmissionBuilder.Value current = putsTraitsFirst ? traitBeside(field) : null;
            return current != null
                    && current.isWellFormed()
                    && !Objects.equals(current.identifier(), value.identifier());
        }

        private SubmissionBuilder.@Nullable Value traitBeside(SegmentField ofContext) {
            return ofContext == SegmentField.CONTEXT_EMAIL
                    ? valueIn(own, SegmentField.TRAITS_EMAIL, EMAIL)
                    : valueIn(own, SegmentField.TRAITS_PHONE, PHONE);
        }

        /** Null if the field is absent or empty. */
        private SubmissionBuilder.@Nullable Value valueIn(SegmentFields fields, SegmentField field, Type type) {
            if (!fields.has(field)) {
                return null;
            }
            boolean isText = fields.readString(json, field) || readInteger();
            return json.textLength() == 0 ? null : events.valueOf(type.name, json, isText);
        }

        private void inherit(SegmentFields context) {
            for (Inherited value : inheritedFrom(context)) {
                if (!inherits(value)) {
                    continue;
                }
                int valuesBefore = events.valueCount();
                if (value.use == Use.REPORT
                        || (value.isLaterAddition && mayDateFromFirstEdition)
                        || mayBeCompanys(value.field, value.value)) {
                    events.ignoreUnlessAdded(value.value);
                } else {
                    events.add(value.value);
                    inheritsContact |= value.kind.isContact();
                }
                if (value.use == Use.REPORT) {
                    ownKinds.add(value.kind);
                    ownEmails += value.kind == Kind.EMAIL && !putsTraitsFirst ? events.valueCount() - valuesBefore : 0;
                }
            }
        }

        private Set<Inherited> normalise(SegmentFields context) {
            Set<Inherited> values = new LinkedHashSet<>();
            walkContext(context, (fields, field, type, use) -> {
                SubmissionBuilder.Value value = valueIn(fields, field, type);
                if (value != null) {
                    values.add(new Inherited(field, type.kind, type.isLaterAddition, use, value));
                }
            });
            return values;
        }

        /** The batch's value counts unless the event has that kind itself. */
        private boolean inherits(Inherited value) {
            boolean isHidden = switch (value.field) {
                case EXTERNAL_ID -> own.has(SegmentField.EXTERNAL_IDS);
                case ADVERTISING_ID -> !allowsAdTracking();
                default -> false;
            };
            // In the first edition even an empty field hid the batch's.
            return !isHidden
                    && !(mayDateFromFirstEdition && own.has(value.field))
                    && (value.use == Use.REPORT || !ownKinds.contains(value.kind));
        }

        private SegmentCall call() {
            return pathCall != SegmentCall.GROUP && own.readString(json, SegmentField.TYPE)
                    ? SegmentCall.named(json)
                    : pathCall;
        }

        /** A company's address would join all who work there. */
        private Use useOfTraits() {
            return switch (call) {
                case IDENTIFY -> Use.LINK;
                case GROUP -> Use.SKIP;
                case UNKNOWN -> Use.REPORT;
                case TRACK, PAGE, SCREEN, ALIAS -> own.has(SegmentField.GROUP_ID) ? Use.REPORT : Use.LINK;
            };
        }

        private boolean allowsAdTracking() {
            SegmentFields consent =
                    own.has(SegmentField.AD_TRACKING_ENABLED) || envelope == null ? own : envelope.fields();
            return consent.seek(json, SegmentField.AD_TRACKING_ENABLED, 't');
        }

        private void walkContext(SegmentFields fields, Taker taker) {
            taker.take(fields, SegmentField.CONTEXT_EMAIL, EMAIL, Use.LINK);
            taker.take(fields, SegmentField.CONTEXT_PHONE, PHONE, Use.LINK);
            taker.take(fields, SegmentField.DEVICE_ID, DEVICE, Use.LINK);
            taker.take(fields, SegmentField.ADVERTISING_ID, DEVICE, Use.LINK);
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
                    taker.take(external, SegmentField.EXTERNAL_ID, externalType(type), isUser ? Use.LINK : Use.REPORT);
                }
                json.seek(resume);
            }
        }

        private void take(SegmentFields fields, SegmentField field, Type type, Use use) {
            if (!fields.has(field)) {
                return;
            }
            boolean isText = fields.readString(json, field) || readInteger();
            if (json.textLength() == 0) {
                return;
            }
            ownKinds.add(type.kind);
            if (use == Use.SKIP) {
                return;
            }
            int valuesBefore = events.valueCount();
            boolean isRead = use == Use.LINK && !(type.isLaterAddition && mayDateFromFirstEdition);
            if (!isText && isRead) {
                events.ignore(type.name, json, Flaw.NOT_A_STRING);
            } else if (!isText) {
                events.ignoreUnread(type.name, json, Flaw.NOT_A_STRING);
            } else if (!isRead) {
                events.ignoreUnlessAdded(type.name, json);
            } else {
                // One that links leave out counts too. Else a longer list of fillers would have a redelivery name the
                // friend.
                boolean isWellFormed = events.addIdentifier(type.name, json);
                namesSendersEmail |= isWellFormed && type.kind == Kind.EMAIL;
            }
            if (type.kind == Kind.EMAIL && (isRead || !putsTraitsFirst)) {
                ownEmails += events.valueCount() - valuesBefore;
            } else if (type.kind == Kind.PHONE && isRead) {
                ownPhones += events.valueCount() - valuesBefore;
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

        private SegmentTime time() {
            long receivedAt = time(SegmentField.RECEIVED_AT);
            long sentAt = time(SegmentField.SENT_AT);
            if (receivedAt == Timestamps.ABSENT) {
                sentAt = Math.max(sentAt, batchSentAt);
            }
            return SegmentTime.of(
                    senders(SegmentField.TIMESTAMP), senders(SegmentField.ORIGINAL_TIMESTAMP), sentAt, receivedAt);
        }

        /** Earlier releases saved such a date as a time in 1970, and its redelivery must not outrank a retraction. */
        private boolean hasDateOfDigits() {
            return isDigitsOfDate(SegmentField.TIMESTAMP) || isDigitsOfDate(SegmentField.ORIGINAL_TIMESTAMP);
        }

        private boolean isDigitsOfDate(SegmentField field) {
            return own.readString(json, field) && Timestamps.isDigitsOfDate(json);
        }

        private long senders(SegmentField field) {
            return own.readString(json, field) && json.textLength() == 0 ? Timestamps.ABSENT : time(field);
        }

        private long time(SegmentField field) {
            return own.seek(json, field) ? Timestamps.readIso8601(json) : Timestamps.ABSENT;
        }
    }
}
