package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Locale;

/** The types of Segment event. */
public enum SegmentCall {
    IDENTIFY,
    TRACK,
    PAGE,
    SCREEN,
    GROUP,
    ALIAS,
    UNKNOWN;

    private static final SegmentCall[] ALL = values();

    @SuppressWarnings("ImmutableEnumChecker") // Never changed, and never handed out.
    private final byte[] type = name().toLowerCase(Locale.ROOT).getBytes(US_ASCII);

    /** The call that the scanner's text names, in any letter case. */
    static SegmentCall named(JsonScanner json) {
        for (SegmentCall call : ALL) {
            if (json.textIs(call.type)) {
                return call;
            }
        }
        String spelling = json.textAsString().strip();
        for (SegmentCall call : ALL) {
            if (call.name().equalsIgnoreCase(spelling)) {
                return call;
            }
        }
        return UNKNOWN;
    }
}
