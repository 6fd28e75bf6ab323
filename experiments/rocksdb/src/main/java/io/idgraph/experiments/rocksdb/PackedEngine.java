package io.idgraph.experiments.rocksdb;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.rules.Rules;
import io.idgraph.graph.slice.Scan;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import java.util.List;

/** The product's tables, in one slice. */
final class PackedEngine implements Engine {
    private final Memory memory = new Memory();
    private final Home home;
    private final Slice slice;

    PackedEngine(Keys keys) {
        home = new Home(keys, memory);
        slice = new Slice(keys, memory);
    }

    @Override
    public Home home() {
        return home;
    }

    @Override
    public void apply(List<EventBatch> batches) {
        batches.forEach(batch -> Rules.decide(home, slice, batch, 0, null, Long.MAX_VALUE));
    }

    @Override
    public void report(long events) {
        double identifiers = home.counts().identifiers();
        System.out.printf(
                "  bytes an identifier: %.1f in use, %.1f taken from the system%n",
                memory.usedBytes() / identifiers, memory.pooledBytes() / identifiers);
    }

    /** Times a checkpoint and a restore, without the disk. */
    @Override
    public void finish() {
        Slice restored = new Slice(home.keys(), memory);
        long bytes = 0;
        long restoreNanos = 0;
        long start = Compare.threadNanos();
        try (Scan scan = slice.scan()) {
            for (byte[] chunk = scan.next(); chunk != null; chunk = scan.next()) {
                bytes += chunk.length;
                restoreNanos -= Compare.threadNanos();
                restored.apply(chunk);
                restoreNanos += Compare.threadNanos();
            }
        }
        double identifiers = home.counts().identifiers();
        System.out.printf(
                "checkpoint, for each identifier: %.1f bytes, %.0f ns to scan, %.0f ns to restore into %.1f bytes%n",
                bytes / identifiers,
                (Compare.threadNanos() - start - restoreNanos) / identifiers,
                restoreNanos / identifiers,
                restored.bytes() / identifiers);
    }
}
