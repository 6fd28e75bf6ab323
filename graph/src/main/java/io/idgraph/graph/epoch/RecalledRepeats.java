package io.idgraph.graph.epoch;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.slice.Mutations;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * Settled repeats of an offer, whole, in case they must go through the rules after all.
 *
 * @param places for each, its number in the offer and the key of its profile
 */
public record RecalledRepeats(ByteReader places, EventBatch links) {
    public static final RecalledRepeats NONE = new Builder().build();

    public static RecalledRepeats read(ByteReader in) {
        return new RecalledRepeats(in.nested(), EventBatch.of(in));
    }

    public int byteSize() {
        return places.remaining() + links.byteSize() + 2 * Long.BYTES;
    }

    public void writeTo(ByteWriter out) {
        links.writeTo(out.nested(places));
    }

    static final class Builder {
        private final ByteWriter places = new ByteWriter();
        private final EventBatch.Builder links = new EventBatch.Builder();

        void add(int number, long profileKey, EventCursor link) {
            Mutations.writeKey(places.varint(number), profileKey);
            links.addCopy(link);
        }

        RecalledRepeats build() {
            return new RecalledRepeats(places.reader(), links.build());
        }
    }
}
