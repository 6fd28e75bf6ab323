package io.idgraph.server;

import io.idgraph.cluster.Node;
import io.idgraph.control.api.ShardLoad.TenantLoad;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Loop;
import io.idgraph.server.api.Metrics;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The gauges that name a loop's busiest and largest tenants. They cost nothing between scrapes. */
final class BusiestTenants {
    private static final int LISTED = 10;
    private static final long WINDOW_MILLIS_MIN = 1_000;
    /** A position that rose faster has leapt, after a loss or a restore. */
    private static final double EVENTS_PER_SECOND_MAX = 1 << 21;

    private final Loop loop;
    private final Node node;
    private Map<Integer, Long> positions = Map.of();
    private Map<Integer, Double> eventRates = Map.of();
    private long sampledAt;

    BusiestTenants(Loop loop, Node node) {
        this.loop = loop;
        this.node = node;
        sampledAt = loop.millis() - WINDOW_MILLIS_MIN;
    }

    void register(Metrics metrics) {
        metrics.byTenant(
                "idgraph.tenant.events.per.second",
                "Since the last scrape, of the busiest tenants whose home has a replica here",
                () -> top(eventRates()));
        metrics.byTenant(
                "idgraph.tenant.lookups.per.second",
                "Of the tenants that this node is asked about most",
                () -> top(node.lookupRates()));
        metrics.byTenant(
                "idgraph.tenant.bytes",
                "The memory that the largest tenants hold here",
                () -> top(parts().collect(Collectors.groupingBy(
                        TenantLoad::tenant, Collectors.summingDouble(TenantLoad::bytes)))));
    }

    private Map<Integer, Double> eventRates() {
        long millis = loop.millis() - sampledAt;
        if (millis >= WINDOW_MILLIS_MIN) {
            Map<Integer, Long> before = positions;
            positions = parts().filter(part -> part.homeMoves() >= 0)
                    .collect(Collectors.toMap(TenantLoad::tenant, TenantLoad::events, Math::max));
            sampledAt = loop.millis();
            eventRates = new HashMap<>();
            positions.forEach((tenant, position) ->
                    eventRates.put(tenant, (position - before.getOrDefault(tenant, position)) * 1e3 / millis));
            eventRates.values().removeIf(rate -> rate > EVENTS_PER_SECOND_MAX);
        }
        return eventRates;
    }

    private Stream<TenantLoad> parts() {
        return node.loads().stream().flatMap(shard -> shard.tenants().stream());
    }

    private Map<String, Double> top(Map<Integer, Double> byId) {
        Map<String, Double> byName = new HashMap<>();
        byId.entrySet().stream()
                .filter(tenant -> tenant.getValue() > 0)
                .sorted(Map.Entry.<Integer, Double>comparingByValue().reversed())
                .limit(LISTED)
                .forEach(tenant -> {
                    TenantEntry entry = node.directory().cachedTenant(tenant.getKey());
                    if (entry != null) {
                        byName.merge(entry.clientName(), tenant.getValue(), Double::sum);
                    }
                });
        return byName;
    }
}
