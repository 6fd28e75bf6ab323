package io.idgraph.cluster.state;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * The state that an epoch was planned against. If the home is anywhere else when the epoch's turn comes, the plan is
 * void; that is what makes a deposed leader harmless.
 *
 * @param losing the shard that gives something up in this epoch, or {@link #NO_SHARD}
 * @param gaining the shard that gets it, or {@link #NO_SHARD}
 */
public record EpochHeader(long afterEpoch, long afterPosition, int losing, int gaining) {
    /** Group 0 is the control group, so no shard has this ID. */
    public static final int NO_SHARD = 0;

    public static EpochHeader after(View view) {
        return new EpochHeader(view.epoch(), view.position(), NO_SHARD, NO_SHARD);
    }

    /** For the epoch after this one, which will end at this position. */
    public EpochHeader next(long endPosition) {
        return new EpochHeader(afterEpoch + 1, endPosition, NO_SHARD, NO_SHARD);
    }

    public EpochHeader moving(int from, int to) {
        return new EpochHeader(afterEpoch, afterPosition, from, to);
    }

    public static EpochHeader read(ByteReader in) {
        return new EpochHeader(in.varint(), in.varint(), in.smallVarint(), in.smallVarint());
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.varint(afterEpoch).varint(afterPosition).varint(losing).varint(gaining);
    }
}
