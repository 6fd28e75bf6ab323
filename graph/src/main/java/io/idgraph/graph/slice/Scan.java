package io.idgraph.graph.slice;

import org.jspecify.annotations.Nullable;

/** The state at the moment the scan was opened, given out in chunks while writes go on. */
public interface Scan extends AutoCloseable {
    /** The next chunk, or null after the last. Each call does a bounded amount of work, so a chunk may say nothing. */
    byte @Nullable [] next();

    /** Frees what the scan holds. */
    @Override
    void close();
}
