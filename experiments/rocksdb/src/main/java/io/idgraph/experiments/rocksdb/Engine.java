package io.idgraph.experiments.rocksdb;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.state.Home;
import java.util.List;

/** One way to keep a tenant's records under the product's rules. */
interface Engine extends AutoCloseable {
    Home home();

    void apply(List<EventBatch> batches) throws Exception;

    /** Finishes background work, so that its cost is counted. */
    default void settle() throws Exception {}

    /** Prints what is particular to the engine, for the events since the last report. */
    void report(long events) throws Exception;

    /** Runs after the last event. */
    default void finish() throws Exception {}

    @Override
    default void close() {}
}
