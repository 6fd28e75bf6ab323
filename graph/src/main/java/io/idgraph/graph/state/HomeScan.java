package io.idgraph.graph.state;

import io.idgraph.graph.slice.Scan;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.table.Memory;
import io.idgraph.graph.table.Spool;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives a home's own chunks, and then those of its giants. */
final class HomeScan implements Scan {
    private final Queue<byte[]> first = new ArrayDeque<>();

    /** From the first long one on, since a blocklist can outweigh the heap. */
    private final Spool later;

    private final Scan ofGiants;

    HomeScan(Memory memory, Consumer<Consumer<byte[]>> ownChunks, Slice giants) {
        later = new Spool(memory);
        ownChunks.accept(chunk -> {
            if (later.isEmpty() && chunk.length < Memory.PAGE_BYTES) {
                first.add(chunk);
            } else {
                later.add(chunk, chunk.length);
            }
        });
        ofGiants = giants.scan();
    }

    @Override
    public byte @Nullable [] next() {
        if (!first.isEmpty()) {
            return first.remove();
        }
        if (!later.isEmpty()) {
            return later.take(1);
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
        later.clear();
        ofGiants.close();
    }
}
