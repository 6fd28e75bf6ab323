package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The outer object of a request from a Segment or RudderStack SDK. */
public final class SegmentEnvelope {
    private static final SegmentField[] FIELDS = SegmentField.values();
    private static final Pattern WRITE_KEY = Pattern.compile("\"writeKey\" ?: ?\"(\\w{1,200})\"");

    private final JsonScanner json;
    private final SegmentFields fields = new SegmentFields();

    /** Checks the whole body's syntax, and throws a {@link MalformedJsonException}. */
    public SegmentEnvelope(byte[] body, int length) {
        json = new JsonScanner(body, length);
        fields.locate(json, SegmentField.ROOT);
        json.expectEnd();
    }

    /** The key in a body that is not JSON, so that its tenant can be told of the loss. */
    public static @Nullable String salvageWriteKey(byte[] body, int length) {
        Matcher key = WRITE_KEY.matcher(new String(body, 0, length, ISO_8859_1));
        return key.find() ? key.group(1) : null;
    }

    public @Nullable String writeKey() {
        return fields.readString(json, SegmentField.WRITE_KEY) ? json.textAsString() : null;
    }

    int batchPosition() {
        if (!fields.seek(json, SegmentField.BATCH, '[')) {
            throw new MalformedJsonException("the body needs a \"batch\" array");
        }
        return json.position();
    }

    SegmentSdk sdk() {
        return SegmentSdk.namedIn(fields, json);
    }

    /** As {@link Timestamps} gives it. */
    long sentAt() {
        return fields.seek(json, SegmentField.SENT_AT) ? Timestamps.readIso8601(json) : Timestamps.ABSENT;
    }

    SegmentFields fields() {
        return fields;
    }

    /** The length of the values that an event can inherit. */
    int contextBytes() {
        int bytes = 0;
        for (SegmentField field : FIELDS) {
            if (field.isWithin(SegmentField.CONTEXT)
                    && !field.isWithin(SegmentField.LIBRARY)
                    && field.isLeaf()
                    && fields.seek(json, field)) {
                json.readRaw();
                bytes += json.textLength();
            }
        }
        return bytes;
    }
}
