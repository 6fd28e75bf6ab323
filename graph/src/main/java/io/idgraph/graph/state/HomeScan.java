package io.idgraph.graph.state;

import io.idgraph.graph.slice.Scan;
import io.idgraph.wire.ByteWriter;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Gives a home's own chunks, and then those of its giants. */
record HomeScan(Queue<byte[]> ready, Scan ofGiants) implements Scan {
    @Override
    public byte @Nullable [] next() {
        if (!ready.isEmpty()) {
            return ready.remove();
        }
        byte[] chunk = ofGiants.next();
        return chunk == null
                ? null
                : new ByteWriter(1 + chunk.length)
                        .constant(Home.Chunk.GIANTS)
                        .raw(chunk)
                        .array();
    }

    @Override
    public void close() {
        ofGiants.close();
    }
}
