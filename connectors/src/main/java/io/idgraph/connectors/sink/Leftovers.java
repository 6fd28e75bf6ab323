package io.idgraph.connectors.sink;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;

/** The map's keys of tenants that have no position. No change or reload would ever remove them. */
final class Leftovers {
    /** Reading a large map takes longer than a transaction may. */
    private static final long COMMIT_NANOS = Duration.ofSeconds(1).toNanos();

    private final SinkTopics topics;
    private final SinkRecords records;
    private final Transactions out;
    private final Map<String, String> cursors;
    private long committedAt = System.nanoTime();

    Leftovers(SinkTopics topics, SinkRecords records, Transactions out, Map<String, String> cursors) {
        this.topics = topics;
        this.records = records;
        this.out = out;
        this.cursors = cursors;
    }

    /** For those that were deleted while the sink kept no map, or another. */
    void remove(String map) {
        forEach(map, key -> out.send(List.of(records.tombstone(key))));
        out.commit();
    }

    /** For new positions beside an old map. Most of its tenants are alive then, and their keys must not go missing. */
    void reload(String map) {
        Set<String> tenants = new HashSet<>();
        forEach(map, key -> tenants.add(SinkRecords.tenantOf(key)));
        for (String tenant : tenants) {
            cursors.put(tenant, SinkRecords.LOST);
            out.send(List.of(records.position(tenant, SinkRecords.LOST)));
        }
        out.commit();
    }

    private void forEach(String map, Consumer<byte[]> action) {
        topics.readerBeside(out).read(map, IsolationLevel.READ_UNCOMMITTED, (key, value) -> {
            if (value != null && SinkRecords.isMapKey(key) && !cursors.containsKey(SinkRecords.tenantOf(key))) {
                action.accept(key);
            }
            if (System.nanoTime() - committedAt > COMMIT_NANOS) {
                out.commit();
                committedAt = System.nanoTime();
            }
        });
    }
}
