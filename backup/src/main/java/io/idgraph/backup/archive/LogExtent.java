package io.idgraph.backup.archive;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * How far the archived log had got before a snapshot began. It tells a restore which objects may follow that snapshot,
 * whatever the clocks said. Too low a count only costs reading.
 *
 * @param objects by shard, how many it had written
 */
public record LogExtent(SortedMap<Integer, Long> objects) {
    public static final LogExtent UNKNOWN = new LogExtent(new TreeMap<>());

    public static LogExtent read(ByteReader in) {
        SortedMap<Integer, Long> objects = new TreeMap<>();
        in.list(item -> Map.entry(item.smallVarint(), item.varint()))
                .forEach(shard -> objects.put(shard.getKey(), shard.getValue()));
        return new LogExtent(objects);
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.list(
                List.copyOf(objects.entrySet()),
                (shard, to) -> to.varint(shard.getKey()).varint(shard.getValue()));
    }

    public long total() {
        return objects.values().stream().mapToLong(Long::longValue).sum();
    }

    public LogExtent raisedTo(LogExtent other) {
        SortedMap<Integer, Long> raised = new TreeMap<>(objects);
        other.objects.forEach((shard, count) -> raised.merge(shard, count, Math::max));
        return new LogExtent(raised);
    }

    public LogExtent loweredTo(LogExtent other) {
        SortedMap<Integer, Long> lowered = new TreeMap<>(objects);
        lowered.replaceAll((shard, count) -> Math.min(count, other.objectsOf(shard)));
        return new LogExtent(lowered);
    }

    public long objectsOf(int shard) {
        return objects.getOrDefault(shard, 0L);
    }
}
