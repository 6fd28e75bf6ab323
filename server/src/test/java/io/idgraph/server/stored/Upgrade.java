package io.idgraph.server.stored;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.idgraph.server.TestClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** The one entry that an upgrade adds to a saved tenant's log, where the current edition of the rules begins. */
record Upgrade(JsonNode savedPosition, long position) {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    static Upgrade await(TestClient admin, String tenant, JsonNode saved) {
        JsonNode end = saved.get("position");

        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (admin.get(tenant).ok().get("position").equals(end) && System.nanoTime() < deadline) {
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
        }
        JsonNode added = admin.get(tenant + "/log?after=" + end).ok().get("events");
        assertThat(added).hasSize(1);
        JsonNode entry = added.get(0);
        assertThat(List.of("op", "weak_joins", "confirm_emails", "hashed_emails"))
                .map(field -> entry.get(field).asText())
                .containsExactly(
                        "policy",
                        "first",
                        saved.path("confirm_emails").asText("false"),
                        saved.path("hashed_emails").asText("false"));
        assertThat(System.currentTimeMillis() - entry.get("ts").asLong())
                .isBetween(0L, Duration.ofMinutes(10).toMillis());
        return new Upgrade(end, entry.get("position").asLong());
    }

    /** For a tenant that was saved at a level that this release runs at, whose log must not grow. */
    static Upgrade none(JsonNode saved) {
        return new Upgrade(saved.get("position"), -1);
    }

    /** The answer as it would be without the entry. */
    JsonNode takenOutOf(JsonNode answer, JsonNode saved) {
        if (answer.get("events") instanceof ArrayNode log) {
            log.removeIf(entry -> entry.get("position").asLong() == position);
        }
        ObjectNode head = (ObjectNode) (answer.isArray() ? answer.get(0) : answer);
        for (String field : List.of("position", "as_of")) {
            if (head.path(field).asLong() == position) {
                head.set(field, savedPosition);
            }
        }
        if (head.path("cursor").asText().matches("[cl]" + position + "-.*")) {
            head.set("cursor", (saved.isArray() ? saved.get(0) : saved).get("cursor"));
        }
        return answer;
    }
}
