package io.idgraph.server.intake;

import org.jspecify.annotations.Nullable;

/**
 * Turns a request's body into a {@link Submission}. Every method throws {@link MalformedJsonException} if the body as a
 * whole cannot be read, and {@link RequestTooLargeException} past a limit.
 */
public final class EventParser {
    private final byte[] body;
    private final int length;
    private final @Nullable String phoneRegion;
    private final long nowMillis;

    public EventParser(byte[] body, int length, @Nullable String phoneRegion, long nowMillis) {
        this.body = body;
        this.length = length;
        this.phoneRegion = phoneRegion;
        this.nowMillis = nowMillis;
    }

    /** Reads a JSON array or JSON Lines of idgraph's own events. */
    public Submission nativeEvents(boolean linksOnly) {
        return arrayOrLines(new NativeFormat(linksOnly));
    }

    /** Reads a JSON array or JSON Lines of Segment events. */
    public Submission segmentEvents() {
        return arrayOrLines(new SegmentFormat(null, SegmentCall.UNKNOWN));
    }

    /** Reads the batch of a Segment envelope, which must have been made of this same body. */
    public Submission segmentBatch(SegmentEnvelope envelope) {
        Pass pass = new Pass(new SegmentFormat(envelope, SegmentCall.UNKNOWN));
        pass.json.seek(envelope.batchPosition());
        pass.readArray();
        return pass.events.build();
    }

    /** Reads a body that is one Segment event, whose type the caller knows. */
    public Submission segmentEvent(SegmentCall call) {
        Pass pass = new Pass(new SegmentFormat(null, call));
        pass.readValue(true);
        return pass.events.build();
    }

    private Submission arrayOrLines(EventFormat format) {
        Pass pass = new Pass(format);
        if (pass.json.peek() == '[') {
            pass.readArray();
            pass.json.expectEnd();
            return pass.events.build();
        }
        try {
            pass.readObjects();
            return pass.events.build();
        } catch (MalformedJsonException firstError) {
            Pass careful = new Pass(format);
            careful.readLines();
            Submission lines = careful.events.build();
            if (lines.remarks().stream().filter(EventParser::isUnreadable).count() == lines.eventCount()) {
                throw firstError;
            }
            return lines;
        }
    }

    private static boolean isUnreadable(Remark remark) {
        return remark.refusal() == RefusalReason.MALFORMED_JSON || remark.refusal() == RefusalReason.NOT_AN_OBJECT;
    }

    /** One walk through the body. */
    private final class Pass {
        private final JsonScanner json = new JsonScanner(body, length);
        private final SubmissionBuilder events = new SubmissionBuilder(phoneRegion, nowMillis, length);
        private final EventFormat format;

        Pass(EventFormat format) {
            this.format = format;
        }

        void readArray() {
            for (boolean more = json.enterArray(); more; more = json.nextElement()) {
                readValue(false);
            }
        }

        /** The usual case pays no heed to lines, which also lets an event be spread over several. */
        void readObjects() {
            while (json.peek() != JsonScanner.END) {
                events.begin();
                format.scan(json, events);
                format.finish(json, events);
            }
        }

        /** A line that is not JSON is one refused event. */
        void readLines() {
            int start = json.position();
            while (start < length) {
                int end = start;
                while (end < length && body[end] != '\n') {
                    end++;
                }
                json.restrictTo(start, end);
                try {
                    if (json.peek() != JsonScanner.END) {
                        readValue(true);
                    }
                } catch (MalformedJsonException e) {
                    events.refuse(RefusalReason.MALFORMED_JSON);
                }
                start = end + 1;
            }
        }

        void readValue(boolean mustBeLast) {
            events.begin();
            if (json.peek() != '{') {
                json.skipValue();
                events.refuse(RefusalReason.NOT_AN_OBJECT);
                return;
            }
            format.scan(json, events);
            if (mustBeLast) {
                json.expectEnd();
            }
            format.finish(json, events);
        }
    }
}
