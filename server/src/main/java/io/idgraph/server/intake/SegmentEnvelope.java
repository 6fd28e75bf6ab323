package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/** The outer object of a request from a Segment or RudderStack SDK. Making one checks the whole body's syntax. */
public final class SegmentEnvelope {
    private static final SegmentField[] FIELDS = SegmentField.values();

    private final JsonScanner json;
    private final int[] positions = new int[SegmentField.COUNT];

    public SegmentEnvelope(byte[] body, int length) {
        json = new JsonScanner(body, length);
        SegmentField.ROOT.locateChildren(json, positions);
        json.expectEnd();
    }

    public @Nullable String writeKey() {
        if (!seek(SegmentField.WRITE_KEY, '"')) {
            return null;
        }
        json.readString();
        return new String(json.text(), json.textStart(), json.textLength(), UTF_8);
    }

    int batchPosition() {
        if (!seek(SegmentField.BATCH, '[')) {
            throw new MalformedJsonException("the body needs a \"batch\" array");
        }
        return json.position();
    }

    /** The places of the envelope's context, which counts for every event that does not have its own. */
    int[] contextPositions() {
        int[] context = new int[SegmentField.COUNT];
        for (SegmentField field : FIELDS) {
            if (field.isWithin(SegmentField.CONTEXT)) {
                context[field.ordinal()] = positions[field.ordinal()];
            }
        }
        return context;
    }

    /** The length of the values that an event can inherit. */
    int contextBytes() {
        int bytes = 0;
        for (SegmentField field : FIELDS) {
            if (field.isWithin(SegmentField.CONTEXT) && field.isLeaf() && positions[field.ordinal()] != 0) {
                json.seek(positions[field.ordinal()]);
                json.readRaw();
                bytes += json.textLength();
            }
        }
        return bytes;
    }

    private boolean seek(SegmentField field, char first) {
        json.seek(positions[field.ordinal()]);
        return positions[field.ordinal()] != 0 && json.peek() == first;
    }
}
