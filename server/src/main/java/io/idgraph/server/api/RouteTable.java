package io.idgraph.server.api;

import com.fasterxml.jackson.core.JsonGenerator;
import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.lookup.LookupHasher;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.table.Keys;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The answer of {@code GET /v1/routes}. It lists only the shards and endpoints that these tenants use, and names each by
 * its place in its list.
 *
 * @param placements of the spread tenants, by name
 */
record RouteTable(ClusterView cluster, List<TenantEntry> tenants, Map<String, Placement> placements) {
    private static final long POINTS_PER_SLOT = Keys.POINTS >>> LookupHasher.SLOT_BITS;

    void writeTo(JsonGenerator json) throws IOException {
        Map<Integer, Integer> shards = new LinkedHashMap<>();
        json.writeObjectFieldStart("homes");
        for (TenantEntry tenant : tenants) {
            json.writeNumberField(tenant.name(), placeOf(tenant.home(), shards));
        }
        json.writeEndObject();
        json.writeObjectFieldStart("slots");
        for (var tenant : placements.entrySet()) {
            json.writeArrayFieldStart(tenant.getKey());
            for (var range : ownersByFirstSlot(tenant.getValue()).entrySet()) {
                json.writeArray(new int[] {range.getKey(), placeOf(range.getValue(), shards)}, 0, 2);
            }
            json.writeEndArray();
        }
        json.writeEndObject();
        writeShardsAndEndpoints(shards.keySet(), json);
    }

    private void writeShardsAndEndpoints(Collection<Integer> shards, JsonGenerator json) throws IOException {
        var nodes = byId(cluster.nodes(), ClusterView.Node::id);

        var replicas = byId(cluster.shards(), ClusterView.Shard::id);

        Map<ClusterView.Node, Integer> endpoints = new LinkedHashMap<>();
        json.writeArrayFieldStart("shards");
        for (int id : shards) {
            ClusterView.Shard shard = replicas.get(id);
            int[] places = (shard == null ? List.<String>of() : shard.replicas())
                    .stream()
                            .sorted(Comparator.comparing((String node) -> isAway(nodes.get(node)))
                                    .thenComparing(node -> !leads(node, shard)))
                            .flatMap(node -> Stream.ofNullable(nodes.get(node)))
                            .mapToInt(node -> placeOf(node, endpoints))
                            .toArray();
            json.writeArray(places, 0, places.length);
        }
        json.writeEndArray();
        JsonParts.objects(json, "endpoints", endpoints.keySet(), node -> {
            json.writeStringField("url", node.url());
            json.writeNumberField("cell", node.cell());
        });
        int[] away = endpoints.entrySet().stream()
                .filter(endpoint -> isAway(endpoint.getKey()))
                .mapToInt(Map.Entry::getValue)
                .toArray();
        json.writeFieldName("away");
        json.writeArray(away, 0, away.length);
    }

    /** A slot that two shards share goes to the one with most of it. */
    private static SortedMap<Integer, Integer> ownersByFirstSlot(Placement placement) {
        SortedMap<Integer, Integer> owners = new TreeMap<>();
        for (long point = 0; point < Keys.POINTS; point = placement.rangeEnd(point)) {
            owners.put((int) ((point + POINTS_PER_SLOT / 2) / POINTS_PER_SLOT), placement.shardOf(point));
        }
        return owners.headMap(1 << LookupHasher.SLOT_BITS);
    }

    /** A node is also recovering while it starts or stops. */
    private static boolean isAway(ClusterView.@Nullable Node node) {
        return node != null && (node.isDown() || node.health() == ClusterView.State.RECOVERING);
    }

    private static boolean leads(String node, ClusterView.@Nullable Shard shard) {
        return shard != null && node.equals(shard.leader());
    }

    private static <K, V> Map<K, V> byId(List<V> items, Function<V, K> id) {
        return items.stream().collect(Collectors.toMap(id, item -> item));
    }

    private static <T> int placeOf(T item, Map<T, Integer> places) {
        return places.computeIfAbsent(item, _ -> places.size());
    }
}
