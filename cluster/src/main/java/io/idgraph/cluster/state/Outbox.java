package io.idgraph.cluster.state;

import io.idgraph.cluster.transfer.Fragments;
import io.idgraph.graph.table.Stash;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * An epoch's encoded {@link WriteSet}s, by shard. They may or may not have been delivered.
 *
 * @param overflows the further mutations of those that are too large for the heap
 */
public record Outbox(long epoch, SortedMap<Integer, byte[]> writeSets, SortedMap<Integer, Stash> overflows) {
    public Outbox(long epoch, SortedMap<Integer, byte[]> writeSets) {
        this(epoch, writeSets, new TreeMap<>());
    }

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

    /** Leaves out the epoch and the overflows. */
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

    /** The epoch that last wrote to the shard's slice. */
    public long epochBeforeOn(int shard) {
        return WriteSet.read(new ByteReader(writeSet(shard))).afterEpoch();
    }

    /** Whether each write set fits one chunk, and only changes records. Its delivery may then overlap with others like it. */
    public boolean isPlain(int chunkBytes) {
        return overflows.isEmpty()
                && writeSets.values().stream()
                        .allMatch(bytes -> bytes.length <= chunkBytes
                                && WriteSet.read(new ByteReader(bytes)).isPlainIn(epoch));
    }

    /** The shard's write set, and then its overflow. */
    public Fragments.Source partsFor(int shard) {
        Stash overflow = overflows.get(shard);
        var parts = IntStream.range(-1, overflow == null ? 0 : overflow.count()).iterator();
        return () -> {
            if (!parts.hasNext()) {
                return null;
            }
            if (overflow != null && overflow.isFreed()) {
                throw new ServiceException(Failure.OVERTAKEN, "another leader has delivered the epoch");
            }
            int part = parts.nextInt();
            return overflow == null || part < 0 ? writeSet(shard) : overflow.get(part);
        };
    }

    /** Without the overflows. */
    public List<ByteReader> mutations() {
        return writeSets.values().stream()
                .map(writeSet -> WriteSet.read(new ByteReader(writeSet)).mutations())
                .toList();
    }
}
