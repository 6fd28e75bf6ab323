package io.idgraph.checks.storms;

import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.http.Response;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One kind of legal request, which this many connections of one key send again and again.
 *
 * @param behind what a connection that {@link Manner#HALF_CLOSES} sends after the request
 * @param isRight judges the answers other than 413, 429 and 503. Without it each must be a 200
 */
record Demand(
        String key,
        int connections,
        Manner manner,
        Supplier<Request> requests,
        List<Request> behind,
        @Nullable BiPredicate<Request, Response> isRight) {
    /** How a connection behaves. */
    enum Manner {
        /** Sends the next request as soon as it has an answer, whatever that says. */
        EAGER,
        NEVER_READS,
        /** Sends more behind the request, closes its half, and reads nothing. */
        HALF_CLOSES,
        NEVER_FINISHES,
        SILENT
    }

    static Demand of(String key, int connections, Request request) {
        return ofNew(key, connections, () -> request);
    }

    static Demand ofNew(String key, int connections, Supplier<Request> requests) {
        return new Demand(key, connections, Manner.EAGER, requests, List.of(), null);
    }

    Demand withAtMost(int connectionsMax) {
        return new Demand(key, Math.min(connections, connectionsMax), manner, requests, behind, isRight);
    }

    Demand but(Manner other) {
        return new Demand(key, connections, other, requests, behind, isRight);
    }

    Demand followedBy(List<Request> more) {
        return new Demand(key, connections, Manner.HALF_CLOSES, requests, more, isRight);
    }

    Demand expecting(BiPredicate<Request, Response> answer) {
        return new Demand(key, connections, manner, requests, behind, answer);
    }
}
