package io.idgraph.testkit.http;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/** Has the cluster compare its replicas. Answers alone can be right while followers hold something else. */
public final class Replicas {
    private static final Duration POLL = Duration.ofMillis(100);

    /** A change of leader leaves a comparison incomplete. */
    private static final int TRIES = 3;

    private Replicas() {}

    /** Describes each shard whose replicas could not be shown to be equal, unless only for a node that is down. */
    public static List<String> differences(Api api) throws IOException {
        List<JsonNode> unequal = compare(api);
        for (int i = 1;
                i < TRIES && !unequal.isEmpty() && unequal.stream().allMatch(shard -> is(shard, "incomplete"));
                i++) {
            unequal = compare(api);
        }
        return unequal.stream()
                .map(shard -> "the replicas are not equal: " + shard)
                .toList();
    }

    private static List<JsonNode> compare(Api api) throws IOException {
        byte[] body = Json.bytes(Map.of("id", ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE)));
        while (true) {
            List<JsonNode> shards = api.require(new Request("POST", "/v1/cluster/compare", body))
                    .json()
                    .path("shards")
                    .valueStream()
                    .toList();
            if (shards.stream().noneMatch(shard -> is(shard, "running"))) {
                Set<String> down = nodesDown(api);
                return shards.stream()
                        .filter(shard -> !is(shard, "equal") && !lacksOnly(shard, down))
                        .toList();
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    private static Set<String> nodesDown(Api api) throws IOException {
        return api.require(Request.cluster())
                .json()
                .path("nodes")
                .valueStream()
                .filter(node -> is(node, "down"))
                .map(node -> node.path("id").asText())
                .collect(Collectors.toSet());
    }

    private static boolean lacksOnly(JsonNode shard, Set<String> down) {
        JsonNode silent = shard.path("nodes");
        return is(shard, "incomplete")
                && !silent.isEmpty()
                && silent.valueStream().map(JsonNode::asText).allMatch(down::contains);
    }

    private static boolean is(JsonNode item, String state) {
        return item.path("state").asText().equals(state);
    }
}
