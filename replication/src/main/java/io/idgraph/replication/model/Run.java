package io.idgraph.replication.model;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * One run of a node's process. Numbers follow the clock, never fall on one disk, and have a random part.
 *
 * @param previous the run whose log this one is proven to continue, or {@link #NONE}
 * @param progress rises every few seconds while the node's groups commit entries, and goes on from that of the previous
 *     run. A snapshot of a running machine keeps the number, so only this shows that it is old
 */
public record Run(long number, long previous, long progress) {
    public static final long NONE = 0;

    /** How far a node is known to have got. */
    public record Point(long number, long progress) {
        public static final Point UNKNOWN = new Point(NONE, 0);

        public static Point read(ByteReader in) {
            return new Point(in.i64(), in.varint());
        }

        public ByteWriter write(ByteWriter out) {
            return out.i64(number).varint(progress);
        }
    }

    public Point point() {
        return new Point(number, progress);
    }

    /** Whether a peer that last knew the node at that point can tell that nothing has been forgotten. */
    public boolean follows(Point known) {
        return (number == known.number || previous == known.number) && progress >= known.progress;
    }
}
