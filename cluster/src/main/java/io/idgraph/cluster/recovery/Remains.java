package io.idgraph.cluster.recovery;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/**
 * What is left of a tenant that is set aside, as its home sees it.
 *
 * @param startsOfLog the positions after which each home's part of the log begins, or none if the home is lost
 * @param slices the shards that hold its records, or are about to
 * @param current those of them that lack no entry
 * @param allHaveLogTo no slice lacks an entry up to this position, or 0 if a slice is lost
 * @param isCopyable whether the home's write sets lead every slice to its own position
 * @param needsItsShards whether it is spread, and too large for the one shard that a replay would fill
 */
public record Remains(
        int home,
        List<Long> startsOfLog,
        List<Integer> slices,
        List<Integer> current,
        long allHaveLogTo,
        boolean isCopyable,
        boolean needsItsShards) {
    static Remains withoutHome(int shard) {
        return new Remains(shard, List.of(), List.of(), List.of(), 0, false, false);
    }

    public static Remains read(ByteReader in) {
        return new Remains(
                in.smallVarint(),
                in.list(ByteReader::varint),
                in.list(ByteReader::smallVarint),
                in.list(ByteReader::smallVarint),
                in.varint(),
                in.bool(),
                in.bool());
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.varint(home)
                .list(startsOfLog, (position, to) -> to.varint(position))
                .list(slices, (shard, to) -> to.varint(shard))
                .list(current, (shard, to) -> to.varint(shard))
                .varint(allHaveLogTo)
                .bool(isCopyable)
                .bool(needsItsShards);
    }
}
