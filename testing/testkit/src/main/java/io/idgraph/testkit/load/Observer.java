package io.idgraph.testkit.load;

import io.idgraph.testkit.history.Span;
import io.idgraph.testkit.http.Response;
import io.idgraph.testkit.traffic.Batch;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.function.Supplier;

/**
 * Hears of every final answer, on the sender's thread. What was sent comes as a supplier that makes it
 * again, so keeping it costs almost nothing.
 */
public interface Observer {
    Observer NONE = new Observer() {};

    default void acknowledged(Batch batch, Supplier<Batch> again, Span span, Response response) throws IOException {}

    /** Hears of each attempt to write, whatever its answer. */
    default void attempted(String tenant, int events, URI node, long firstSentNanos, Response response) {}

    default void lookedUp(Lookup lookup, Span span, Response response) {}

    /** A lookup of one identifier by GET, or of several by POST. */
    record Lookup(String tenant, Supplier<List<String>> identifiers, boolean single, long atLeast) {}
}
