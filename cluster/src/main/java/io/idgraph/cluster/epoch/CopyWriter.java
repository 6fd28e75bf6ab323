package io.idgraph.cluster.epoch;

import io.idgraph.cluster.state.Outbox;
import io.idgraph.graph.epoch.LookupCopies;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.table.Keys;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Adds the {@link LookupCopies} that an outbox lacks, a few slices' profiles at a time, so that lookups get their turns. */
final class CopyWriter {
    private static final int BYTES_PER_TURN = 128 << 10;

    private final Loop loop;

    private final long epoch;
    /** Of every slice, and of any lane that has just ceased to be one. */
    private final Map<Integer, ByteWriter> writeSets = new TreeMap<>();

    private final Iterator<ByteReader> remaining;
    private final LookupCopies copies;

    CopyWriter(Loop loop, Keys keys, Placement placement, Outbox outbox, LookupCopies.Rule rule) {
        this.loop = loop;

        epoch = outbox.epoch();
        outbox.writeSets().keySet().forEach(shard -> writeSets.put(shard, outbox.openForCopies(shard)));
        List<ByteWriter> ofSlices =
                placement.shards().stream().map(writeSets::get).toList();
        remaining = outbox.mutations().iterator();
        copies = new LookupCopies(keys, rule, key -> ofSlices.get(placement.shardIndexOfKey(key)));
    }

    CompletableFuture<Outbox> run() {
        for (int bytes = 0; bytes < BYTES_PER_TURN && remaining.hasNext(); ) {
            ByteReader mutations = remaining.next();
            bytes += mutations.remaining();
            copies.writeFor(mutations);
        }
        if (remaining.hasNext()) {
            return Futures.sleep(loop, 0).thenCompose(_ -> run());
        }
        var whole = new Outbox(epoch, new TreeMap<>());
        writeSets.forEach((shard, writeSet) -> whole.writeSets().put(shard, writeSet.toBytes()));
        return CompletableFuture.completedFuture(whole);
    }
}
