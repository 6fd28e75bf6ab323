package io.idgraph.testkit.field;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.testkit.Workers;
import io.idgraph.testkit.field.Tally.Count;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.http.Response;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** One reading of every node's metrics. */
record NodeMeters(Map<URI, String> pages) {
    private static final Map<Count, String> COUNTERS = Map.of(
            Count.NODE_CPU_NANOS, "process_cpu_time_ns_total",
            Count.MESSAGES, "idgraph_peer_messages_total",
            Count.SYNCS, "idgraph_disk_syncs_total");
    private static final int NODES_AT_ONCE = 64;

    static NodeMeters read(Api api, List<URI> nodes) throws IOException {
        var pages = new ConcurrentHashMap<URI, String>();
        Workers.forEach(nodes, NODES_AT_ONCE, node -> {
            Response response = api.send(node, Request.get("/metrics"), Api.ANSWER_TIME);
            if (response.isOk()) {
                pages.put(node, new String(response.body(), UTF_8));
            }
        });
        return new NodeMeters(pages);
    }

    /** Adds nothing if a node missed a reading, since a sum without it would flatter the cluster. */
    void addUseSince(NodeMeters before, List<URI> nodes, Tally tally) {
        if (pages.size() < nodes.size() || before.pages.size() < nodes.size()) {
            tally.troubled("metrics: a node did not answer, so the costs are unknown", 1);
            return;
        }
        long busiest = 0;
        for (URI node : nodes) {
            for (var counter : COUNTERS.entrySet()) {
                long used = value(node, counter.getValue()) - before.value(node, counter.getValue());
                tally.add(counter.getKey(), used);
                busiest = counter.getKey() == Count.NODE_CPU_NANOS ? Math.max(busiest, used) : busiest;
            }
        }
        tally.add(Count.BUSIEST_NODE_CPU_NANOS, busiest);
    }

    long highest(String metric) {
        return pages.keySet().stream()
                .mapToLong(node -> value(node, metric))
                .max()
                .orElse(0);
    }

    private long value(URI node, String metric) {
        return (long) pages.getOrDefault(node, "")
                .lines()
                .filter(line -> line.startsWith(metric))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }
}
