package io.idgraph.cluster.state;

import io.idgraph.graph.epoch.EpochResponder;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A slice of a tenant that has stopped, as write sets for its stand-in. Each one's epoch is the point at which its range
 * of hashes ends, so the copy knows how far it has got, and takes no range twice. The last adds the source's own epoch.
 *
 * @param source null for a shard that has no records to give
 */
public record CopiedSlice(@Nullable SliceReplica source) {
    public static final long COMPLETE = Keys.POINTS;

    public record Range(long epoch, byte[] writeSet) {}

    static long raised(long epoch) {
        return COMPLETE + epoch;
    }

    public Range rangeAfter(long point, int bytesMax) {
        var records = new ByteWriter();
        long end = source == null
                ? COMPLETE
                : EpochResponder.copyPoints(source.records(), point, Keys.POINTS, bytesMax, records);
        return new Range(
                end < COMPLETE ? end : raised(epoch()),
                new WriteSet(end < COMPLETE ? stamp() : position(), false, false, point, records.reader()).encode());
    }

    /** A late write set, or a corrected release that runs the failing entry, can change the source under its copy. */
    public boolean hasChangedUnder(long copyEpoch, long copyPosition) {
        return copyEpoch < COMPLETE
                ? copyEpoch > 0 && copyPosition != stamp()
                : copyEpoch == raised(epoch()) && copyPosition != position();
    }

    /** Rises with every change. An unfinished copy keeps it in place of a position. */
    public static long stampOf(long epoch, long position) {
        return epoch + position;
    }

    private long stamp() {
        return stampOf(epoch(), position());
    }

    private long epoch() {
        return source == null ? 0 : source.epoch();
    }

    private long position() {
        return source == null ? 0 : source.position();
    }
}
