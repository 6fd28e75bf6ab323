package io.idgraph.graph.epoch;

import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Optional;

/** An epoch of several lanes' offers, as the home commits it. Their events take their positions in this order. */
public record LaneEpoch(List<Part> parts) {
    public static LaneEpoch read(ByteReader in) {
        return new LaneEpoch(in.list(from -> new Part(LaneOffer.read(from), RecalledRepeats.read(from))));
    }

    public int events() {
        return parts.stream().mapToInt(part -> part.offer.share().events()).sum();
    }

    /**
     * One plan for the state after these epochs, as for {@link EpochDraft#finish}. Empty if a repeat must go through the
     * rules and was not recalled.
     */
    public Optional<EpochDraft> finish(Keys keys, List<WriteSetIndex> since) {
        return new OfferMerge(keys, parts, since).run();
    }

    public void writeTo(ByteWriter out) {
        out.reserve(parts.stream()
                .mapToInt(part -> part.offer.byteSize() + part.recalled.byteSize() + Long.BYTES)
                .sum());
        out.list(parts, (part, to) -> to.add(part.offer::writeTo).add(part.recalled::writeTo));
    }

    public record Part(LaneOffer offer, RecalledRepeats recalled) {}
}
