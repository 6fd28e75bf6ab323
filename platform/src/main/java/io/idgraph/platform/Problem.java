package io.idgraph.platform;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * Something that an operator should know of, for as long as it lasts.
 *
 * @param kind one of a few fixed words, for alerts
 * @param message what is wrong, and what ends it
 */
public record Problem(String kind, String message) {
    public static Problem read(ByteReader in) {
        return new Problem(in.string(), in.string());
    }

    public void writeTo(ByteWriter out) {
        out.string(kind).string(message);
    }
}
