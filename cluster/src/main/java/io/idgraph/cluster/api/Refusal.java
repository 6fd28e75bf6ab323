package io.idgraph.cluster.api;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * An event, or a part of one, that was turned away.
 *
 * @param source the way in, such as "segment"
 * @param eventId empty if the event had none
 * @param identifier the text that was left out of an event, or empty if the whole event was refused
 */
public record Refusal(long receivedMillis, String source, String eventId, String reason, String identifier) {
    public static Refusal read(ByteReader in) {
        return new Refusal(in.zigzag(), in.string(), in.string(), in.string(), in.string());
    }

    public void writeTo(ByteWriter out) {
        out.zigzag(receivedMillis).string(source).string(eventId).string(reason).string(identifier);
    }
}
