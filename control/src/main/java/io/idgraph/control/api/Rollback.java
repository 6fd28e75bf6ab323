package io.idgraph.control.api;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What an archive shows of a cluster that runs on unmarked snapshots.
 *
 * @param folder the one that the snapshots write to
 * @param lastWritten the last setting under which the forgotten history wrote
 * @param positionsKept by tenant, where it went back to. Needed only if that setting has another folder, since the shards
 *     compare themselves with their own
 */
public record Rollback(long folder, BackupSetting lastWritten, SortedMap<Integer, Long> positionsKept) {
    public static Rollback read(ByteReader in) {
        var rollback = new Rollback(in.i64(), BackupSetting.read(in), new TreeMap<>());
        in.list(item -> rollback.positionsKept.put(item.smallVarint(), item.varint()));
        return rollback;
    }

    public void writeTo(ByteWriter out) {
        out.i64(folder).add(lastWritten::writeTo);
        out.list(
                positionsKept.entrySet(),
                (kept, item) -> item.varint(kept.getKey()).varint(kept.getValue()));
    }
}
