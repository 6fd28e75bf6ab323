package io.idgraph.cluster.state;

import io.idgraph.graph.placement.Placement;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * All that a reader needs to see a tenant at one position.
 *
 * @param placedEpoch the epoch that last changed the placement
 * @param sliceEpochs for each shard, the last epoch that wrote to it; never changed
 */
public record View(
        long position, long epoch, long placedEpoch, Placement placement, SortedMap<Integer, Long> sliceEpochs) {

    public static final long NO_PLACEMENT_KNOWN = -1;

    /** The placement is large and rarely changes, so it is left out for a reader who has it. */
    public void writeTo(ByteWriter out, long placedEpochKnown) {
        out.varint(position).varint(epoch).varint(placedEpoch).bool(placedEpoch != placedEpochKnown);
        if (placedEpoch != placedEpochKnown) {
            placement.writeTo(out);
        }
        out.varint(sliceEpochs.size());
        sliceEpochs.forEach((shard, written) -> out.varint(shard).varint(epoch - written));
    }

    public static View read(ByteReader in, @Nullable View known) {
        long position = in.varint();
        long epoch = in.varint();
        long placedEpoch = in.varint();
        Placement placement = in.bool() || known == null ? Placement.read(in) : known.placement();
        var sliceEpochs = new TreeMap<Integer, Long>();
        for (int shards = in.count(); shards > 0; shards--) {
            sliceEpochs.put(in.smallVarint(), epoch - in.varint());
        }
        return new View(
                position,
                epoch,
                placedEpoch,
                placement,
                sliceEpochs.isEmpty() ? Collections.emptySortedMap() : sliceEpochs);
    }

    /** The epoch that a shard's slice must have applied before it may answer for this view. */
    public long epochOf(int shard) {
        return sliceEpochs.getOrDefault(shard, 0L);
    }

    public View at(long newPosition) {
        return new View(newPosition, epoch, placedEpoch, placement, sliceEpochs);
    }
}
