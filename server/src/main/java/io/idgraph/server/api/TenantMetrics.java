package io.idgraph.server.api;

import io.idgraph.cluster.api.Metering;
import io.idgraph.cluster.api.Usage;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** The usage of the busiest tenants. They change from scrape to scrape, so each scrape has a registry of its own. */
final class TenantMetrics {
    private final List<Supplier<CompletableFuture<Map<String, Usage>>>> loops = new CopyOnWriteArrayList<>();

    void add(Executor loop, Metering metering) {
        loops.add(() -> CompletableFuture.supplyAsync(metering::busiest, loop).thenCompose(busiest -> busiest));
    }

    /** Completes on any thread. */
    CompletableFuture<Map<String, Usage>> read() {
        Map<String, Usage> all = new ConcurrentHashMap<>();
        return CompletableFuture.allOf(loops.stream()
                        .map(loop -> loop.get().thenAccept(all::putAll))
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> all);
    }

    static String scrape(Map<String, Usage> tenants) {
        var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        tenants.forEach((name, usage) -> {
            count(registry, name, "events", "Events saved for the tenant, in the whole cluster", usage.events());
            count(registry, name, "lookups", "Lookups answered for the tenant, in the whole cluster", usage.lookups());
            gauge(registry, name, "identifiers", "The tenant's identifiers", usage.identifiers());
            gauge(registry, name, "profiles", "The tenant's profiles", usage.profiles());
            gauge(registry, name, "bytes", "The memory of one replica of the tenant", usage.bytes());
        });
        return registry.scrape();
    }

    private static void count(
            PrometheusMeterRegistry registry, String tenant, String name, String description, long total) {
        Counter.builder("idgraph.tenant." + name)
                .description(description)
                .tag("tenant", tenant)
                .register(registry)
                .increment((double) total);
    }

    private static void gauge(
            PrometheusMeterRegistry registry, String tenant, String name, String description, long value) {
        Gauge.builder("idgraph.tenant." + name, () -> value)
                .description(description)
                .tag("tenant", tenant)
                .register(registry);
    }
}
