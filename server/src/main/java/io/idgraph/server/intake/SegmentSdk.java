package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.US_ASCII;

/** The SDKs that send values which need not be a visitor's. An event names its SDK in {@code context.library}. */
enum SegmentSdk {
    /** Segment's for Kotlin and C#. On a server, all the users of one process get the same ID. */
    ONE_ID_PER_PROCESS,
    /** RudderStack's for Go, from version 4. Segment's has the same name, and stays at version 3. */
    NEW_ID_PER_CALL,
    /** Jitsu's. It mixes the traits of the last {@code group} call into the context, even if that named no group. */
    GROUP_IN_CONTEXT,
    OTHER;

    private static final byte[] KOTLIN = "analytics-kotlin".getBytes(US_ASCII);
    private static final byte[] C_SHARP = "Analytics-CSharp".getBytes(US_ASCII);
    private static final byte[] GO = "analytics-go".getBytes(US_ASCII);
    private static final byte[] JITSU = "@jitsu/js".getBytes(US_ASCII);
    private static final int UUID_LENGTH = 36;

    static SegmentSdk namedIn(SegmentFields fields, JsonScanner json) {
        try {
            return fields.readString(json, SegmentField.LIBRARY_NAME) ? named(fields, json) : OTHER;
        } catch (MalformedJsonException brokenString) {
            return OTHER;
        }
    }

    private static SegmentSdk named(SegmentFields fields, JsonScanner json) {
        if (json.textIs(KOTLIN) || json.textIs(C_SHARP)) {
            return ONE_ID_PER_PROCESS;
        }
        if (json.textIs(JITSU)) {
            return GROUP_IN_CONTEXT;
        }
        boolean isRudderStacks = json.textIs(GO)
                && fields.readString(json, SegmentField.LIBRARY_VERSION)
                && json.textLength() > 0
                && json.text()[json.textStart()] >= '4';
        return isRudderStacks ? NEW_ID_PER_CALL : OTHER;
    }

    /** Nothing tells such an ID from one that the caller gave. */
    boolean mayHaveMadeUpAnonymousId(SegmentCall call, SegmentFields event, JsonScanner json) {
        return switch (this) {
            case ONE_ID_PER_PROCESS -> !event.has(SegmentField.DEVICE);
            case NEW_ID_PER_CALL ->
                call != SegmentCall.IDENTIFY
                        && call != SegmentCall.ALIAS
                        && event.has(SegmentField.USER_ID)
                        && event.readString(json, SegmentField.ANONYMOUS_ID)
                        && json.textLength() == UUID_LENGTH;
            case GROUP_IN_CONTEXT, OTHER -> false;
        };
    }
}
