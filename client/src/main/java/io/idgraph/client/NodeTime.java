package io.idgraph.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.util.OptionalLong;

/** The cluster's time in epoch milliseconds, and the node that gave it. */
record NodeTime(URI node, OptionalLong millis) {
    static final Request REQUEST = Request.get("v1", "key");

    /** A node has none until it has reached its peers, or while their clocks disagree. */
    static OptionalLong millisIn(byte[] answer) {
        JsonNode now = Json.read(answer, JsonNode.class).get("now");
        return now == null ? OptionalLong.empty() : OptionalLong.of(now.asLong());
    }
}
