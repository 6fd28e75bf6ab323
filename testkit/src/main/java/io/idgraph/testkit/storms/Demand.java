package io.idgraph.testkit.storms;

import io.idgraph.testkit.http.Request;
import java.util.function.Supplier;

/** One kind of legal request, which this many connections of one key send again and again. */
record Demand(String key, int connections, Manner manner, Supplier<Request> requests) {
    /** How a connection behaves. */
    enum Manner {
        /** Sends the next request as soon as it has an answer, whatever that says. */
        EAGER,
        NEVER_READS,
        NEVER_FINISHES,
        SILENT
    }

    static Demand of(String key, int connections, Request request) {
        return new Demand(key, connections, Manner.EAGER, () -> request);
    }

    Demand withAtMost(int connectionsMax) {
        return new Demand(key, Math.min(connections, connectionsMax), manner, requests);
    }

    Demand but(Manner other) {
        return new Demand(key, connections, other, requests);
    }
}
