package io.idgraph.replication.model;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * A point that a disk has durably reached. A disk that cannot account for a mark it once gave out has gone back.
 *
 * @param generation rises each time the disk is found forgetful, which settles all earlier marks
 * @param run counts the starts of the node
 * @param runId random, so that an old disk that starts again and counts on cannot pass for the run it forgot
 * @param count rises during a run
 */
public record DiskMark(long generation, long run, long runId, long count) {
    public static final DiskMark NONE = new DiskMark(-1, 0, 0, 0);

    public boolean isSameRun(DiskMark other) {
        return generation == other.generation && run == other.run && runId == other.runId;
    }

    public ByteWriter write(ByteWriter out) {
        return out.zigzag(generation).varint(run).i64(runId).varint(count);
    }

    public static DiskMark read(ByteReader in) {
        return new DiskMark(in.zigzag(), in.varint(), in.i64(), in.varint());
    }
}
