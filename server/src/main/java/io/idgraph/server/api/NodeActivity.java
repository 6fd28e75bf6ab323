package io.idgraph.server.api;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBucket;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.DataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The few of a node's metrics that the console plots, as its entry in {@code GET /v1/cluster/activity}. */
record NodeActivity(MetricSnapshots metrics, Map<String, Route.Kind> kindsByPath) {
    String toJson() {
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("uptime_ms", ManagementFactory.getRuntimeMXBean().getUptime())
                .put("events_saved", total("idgraph_events_saved"))
                .put("events_refused", total("idgraph_events_refused"))
                .put("events_handed_back", total("idgraph_events_handed_back"))
                .put("bytes", total("idgraph_graph_bytes"))
                .put("limit_bytes", total("idgraph_graph_limit_bytes"))
                .put("replicas", total("idgraph_replicas"))
                .put("leaderless_replicas", total("idgraph_replicas_leaderless"));
        addRequests(Route.Kind.EVENTS, json.putObject("writes"));
        addRequests(Route.Kind.LOOKUP, json.putObject("lookups"));
        return json.toString();
    }

    /** Refusals are quick, and would flatter the times. */
    private void addRequests(Route.Kind kind, ObjectNode json) {
        json.put("answered", 0).put("overloaded", 0).put("unavailable", 0);
        ObjectNode within = json.putObject("within_ms");
        for (DataPointSnapshot point : pointsOf("idgraph_http_requests_seconds").toList()) {
            if (point instanceof HistogramDataPointSnapshot requests
                    && kindsByPath.get(point.getLabels().get("route")) == kind) {
                switch (Objects.requireNonNull(point.getLabels().get("status"))) {
                    case "429" -> add(json, "overloaded", requests.getCount());
                    case "503" -> add(json, "unavailable", requests.getCount());
                    case "200", "404" -> {
                        add(json, "answered", requests.getCount());
                        addTimes(requests, within);
                    }
                    default -> {}
                }
            }
        }
    }

    private static void addTimes(HistogramDataPointSnapshot requests, ObjectNode within) {
        long soFar = 0;
        for (ClassicHistogramBucket bucket : requests.getClassicBuckets()) {
            soFar += bucket.getCount();
            if (Double.isFinite(bucket.getUpperBound())) {
                add(within, Long.toString(Math.round(bucket.getUpperBound() * 1_000)), soFar);
            }
        }
    }

    private static void add(ObjectNode json, String field, long more) {
        json.put(field, json.path(field).asLong() + more);
    }

    private long total(String name) {
        return pointsOf(name)
                .mapToLong(point -> Math.round(
                        point instanceof CounterDataPointSnapshot counter
                                ? counter.getValue()
                                : ((GaugeDataPointSnapshot) point).getValue()))
                .sum();
    }

    private Stream<DataPointSnapshot> pointsOf(String name) {
        return metrics.stream()
                .filter(metric -> metric.getMetadata().getPrometheusName().equals(name))
                .flatMap(metric -> metric.getDataPoints().stream());
    }
}
