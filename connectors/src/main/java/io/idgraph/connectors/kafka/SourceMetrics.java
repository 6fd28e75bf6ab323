package io.idgraph.connectors.kafka;

import io.idgraph.client.Result;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** A source's Prometheus metrics. Its thread updates them, and any may read them. */
public final class SourceMetrics {
    private static final int TENANTS_NAMED = 20;

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final AtomicLong partitions = gauge("partitions", "Partitions assigned to this source");
    private final AtomicLong unread =
            gauge("unread.records", "Records of those that it has yet to read for the first time");
    private final AtomicLong heldBytes = gauge("held.bytes", "Records in memory that await their results");
    private final AtomicLong waiting =
            gauge("waiting.tenants", "Tenants whose events have stalled, or are behind the others'");
    private final MultiGauge lags = MultiGauge.builder("idgraph.kafka.tenant.lag.records")
            .description("Records, of any tenant, that have been read since a waiting tenant's first unsaved one")
            .register(registry);

    SourceMetrics() {}

    public String scrape() {
        return registry.scrape();
    }

    void update(Feed feed, int partitionCount, long unreadRecords) {
        for (Result.Status status : Result.Status.values()) {
            if (feed.tally().count(status) > 0) {
                Counter events = Counter.builder("idgraph.kafka.events")
                        .description("Records that were saved or refused")
                        .tag("status", status.label())
                        .register(registry);
                events.increment(feed.tally().count(status) - events.count());
            }
        }
        Map<String, Long> byTenant = feed.lagOfWaiting();
        partitions.set(partitionCount);
        unread.set(unreadRecords);
        heldBytes.set(feed.heldBytes());
        waiting.set(byTenant.size());
        lags.register(
                byTenant.entrySet().stream()
                        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                        .limit(TENANTS_NAMED)
                        .<MultiGauge.Row<?>>map(
                                lag -> MultiGauge.Row.of(Tags.of("tenant", lag.getKey()), lag.getValue()))
                        .toList(),
                true);
    }

    private AtomicLong gauge(String name, String description) {
        var value = new AtomicLong();
        Gauge.builder("idgraph.kafka." + name, value::get)
                .description(description)
                .register(registry);
        return value;
    }
}
