package io.idgraph.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.util.OptionalLong;

/** The cluster's time in epoch milliseconds, and the node that gave it. */
record NodeTime(URI node, OptionalLong millis) {
    static final Request REQUEST = Request.get("v1", "key");

    /** A node has none until it has reached its peers, or while their clocks disagree. */
    static OptionalLong millisIn(byte[] answer) {
        return numberIn(answer, "now");
    }

    /** A cluster numbers its deletions once its upgrade from 0.5.1 is finalized. */
    static OptionalLong lastDeletionIn(byte[] answer) {
        return numberIn(answer, "last_deletion");
    }

    private static OptionalLong numberIn(byte[] answer, String field) {
        JsonNode number = Json.read(answer, JsonNode.class).get(field);
        return number == null ? OptionalLong.empty() : OptionalLong.of(number.asLong());
    }
}
