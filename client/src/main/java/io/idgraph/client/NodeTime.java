package io.idgraph.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The cluster's time in epoch milliseconds, and the node that gave it. */
record NodeTime(URI node, OptionalLong millis) {
    static final Request REQUEST = Request.get("v1", "key");

    /** A node has none until it has reached its peers, or while their clocks disagree. */
    static OptionalLong millisIn(byte[] answer) {
        return numberIn(Json.read(answer, JsonNode.class), "now");
    }

    /** Only such a time may date an event, since the few clocks that a node hears may all be wrong alike. */
    static OptionalLong confirmedMillisIn(byte[] answer) {
        JsonNode told = Json.read(answer, JsonNode.class);
        return told.path("now_unconfirmed").asBoolean() ? OptionalLong.empty() : numberIn(told, "now");
    }

    /** A cluster numbers its deletions once its upgrade from 0.5.1 is finalized. */
    static @Nullable Long lastDeletionIn(byte[] answer) {
        OptionalLong number = numberIn(Json.read(answer, JsonNode.class), "last_deletion");
        return number.isEmpty() ? null : number.getAsLong();
    }

    /** Times of receipt up to this one may be from clocks that have been set since. */
    static OptionalLong inDoubtUntilIn(byte[] answer) {
        return numberIn(Json.read(answer, JsonNode.class), "times_in_doubt_until");
    }

    private static OptionalLong numberIn(JsonNode answer, String field) {
        JsonNode number = answer.get(field);
        return number == null ? OptionalLong.empty() : OptionalLong.of(number.asLong());
    }
}
