package io.idgraph.cluster.state;

import io.idgraph.graph.epoch.LookupCopies;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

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

    /** Null if it is whole. Otherwise it has a write set for every slice. */
    public LookupCopies.@Nullable Rule lackedCopies() {
        return writeSets.isEmpty()
                ? null
                : WriteSet.read(new ByteReader(writeSet(writeSets.firstKey()))).lackedCopies();
    }

    /** The shard's write set, which is whole once its copies have been appended. */
    public ByteWriter openForCopies(int shard) {
        var lacking = WriteSet.read(new ByteReader(writeSet(shard)));
        ByteReader mutations = lacking.mutations();
        return new WriteSet(
                        lacking.position(),
                        lacking.losesRange(),
                        lacking.afterEpoch(),
                        lacking.filing(),
                        null,
                        mutations)
                .writeHead(new ByteWriter(2 * writeSet(shard).length))
                .raw(mutations.array(), mutations.position(), mutations.remaining());
    }

    public List<ByteReader> mutations() {
        return writeSets.values().stream()
                .map(writeSet -> WriteSet.read(new ByteReader(writeSet)).mutations())
                .toList();
    }
}
