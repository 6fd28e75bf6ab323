package io.idgraph.cluster.recovery;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/**
 * Whether a tenant's records can be copied in place of a replay.
 *
 * @param startsOfLog the positions after which each home's part of the log begins, or none if they cannot
 * @param needsItsShards whether it is spread, and too large for the one shard that a replay would fill
 */
public record Copyability(List<Long> startsOfLog, boolean needsItsShards) {
    static final Copyability NONE = new Copyability(List.of(), false);

    public static Copyability read(ByteReader in) {
        return new Copyability(in.list(ByteReader::varint), in.bool());
    }

    public boolean isCopyable() {
        return !startsOfLog.isEmpty();
    }

    ByteWriter writeTo(ByteWriter out) {
        return out.list(startsOfLog, (position, to) -> to.varint(position)).bool(needsItsShards);
    }
}
