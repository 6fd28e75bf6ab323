package io.idgraph.backup.logarchive;

import io.idgraph.backup.archive.HistoryMark;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The content of one object of the archived log.
 *
 * @param tenants those that have records in it, by their number in the cluster that wrote it
 * @param mark null before the fourth level, and in an object that only keeps its number
 * @param records linked {@code HistoryRecord}s, each tenant's in order
 */
record LogObject(Map<Integer, Owner> tenants, @Nullable HistoryMark mark, ByteReader records) {
    /** Also stands for the format of the records, which is that of a shard's checkpoint. */
    private static final int FORMAT = 6;

    private static final int FORMAT_WITHOUT_MARK = 5;

    /**
     * Whose the records are.
     *
     * @param lastPosition that of its last record here
     * @param repairedBefore see {@code LogSource#repairedBefore}
     */
    record Owner(int tenant, long lineage, long lastPosition, long repairedBefore) {}

    static LogObject read(ByteReader in) {
        int format = in.requireVersion("an object of the archived log", FORMAT);
        HistoryMark mark = format > FORMAT_WITHOUT_MARK ? HistoryMark.read(in) : null;
        Map<Integer, Owner> tenants = new TreeMap<>();
        in.list(item -> new Owner(item.smallVarint(), item.i64(), item.varint(), item.varint()))
                .forEach(owner -> tenants.put(owner.tenant(), owner));
        return new LogObject(tenants, mark, in);
    }

    ByteWriter encode() {
        var head = new ByteWriter(records.remaining() + 32 * (tenants.size() + 1));
        return (mark == null ? head.u8(FORMAT_WITHOUT_MARK) : mark.writeTo(head.u8(FORMAT)))
                .list(
                        tenants.values(),
                        (owner, out) -> out.varint(owner.tenant())
                                .i64(owner.lineage())
                                .varint(owner.lastPosition())
                                .varint(owner.repairedBefore()))
                .raw(records.array(), records.position(), records.remaining());
    }
}
