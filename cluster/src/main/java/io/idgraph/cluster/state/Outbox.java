package io.idgraph.cluster.state;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** An epoch's encoded {@link WriteSet}s, by shard. They may or may not have been delivered. */
public record Outbox(long epoch, SortedMap<Integer, byte[]> writeSets) {
    static Outbox empty(long epoch) {
        return new Outbox(epoch, new TreeMap<>());
    }

    public static Outbox read(long epoch, ByteReader in) {
        Outbox outbox = empty(epoch);
        for (int shards = in.count(); shards > 0; shards--) {
            outbox.writeSets.put(in.smallVarint(), in.blob());
        }
        return outbox;
    }

    /** Leaves out the epoch. */
    public void writeTo(ByteWriter out) {
        out.reserve(writeSets.values().stream()
                .mapToInt(writeSet -> writeSet.length + 2 * Long.BYTES)
                .sum());
        out.varint(writeSets.size());
        writeSets.forEach((shard, writeSet) -> out.varint(shard).blob(writeSet));
    }

    public byte[] writeSet(int shard) {
        return Objects.requireNonNull(writeSets.get(shard));
    }

    public List<ByteReader> mutations() {
        return writeSets.values().stream()
                .map(writeSet -> WriteSet.read(new ByteReader(writeSet)).mutations())
                .toList();
    }
}
