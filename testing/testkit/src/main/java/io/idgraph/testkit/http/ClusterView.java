package io.idgraph.testkit.http;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What one node says of the cluster, with nodes and shards by ID. */
public record ClusterView(Map<String, Node> nodes, Map<String, Shard> shards, List<String> controlReplicas) {
    /** A node, and whether its state is {@code up}. */
    public record Node(URI url, boolean up) {}

    /** A shard and the IDs of its nodes. */
    public record Shard(@Nullable String leader, List<String> replicas) {}

    public static ClusterView of(Response response) {
        JsonNode json = response.json();
        var view = new ClusterView(new LinkedHashMap<>(), new LinkedHashMap<>(), new ArrayList<>());
        json.path("control").path("replicas").forEach(id -> view.controlReplicas.add(id.asText()));
        for (JsonNode node : json.required("nodes")) {
            boolean up = node.required("state").asText().equals("up");
            view.nodes.put(
                    node.required("id").asText(),
                    new Node(URI.create(node.required("url").asText()), up));
        }
        for (JsonNode shard : json.required("shards")) {
            view.shards.put(
                    shard.required("id").asText(),
                    new Shard(shard.path("leader").textValue(), Answers.strings(shard, "replicas")));
        }
        return view;
    }

    /** The ID of a shard's leader, if that node is up. */
    public Optional<String> leaderOf(String shard) {
        return Optional.ofNullable(shards.get(shard)).map(Shard::leader).filter(this::isUp);
    }

    public boolean isUp(String node) {
        return Optional.ofNullable(nodes.get(node)).filter(Node::up).isPresent();
    }
}
