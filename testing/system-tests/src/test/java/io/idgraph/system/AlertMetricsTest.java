package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cli.local.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The alert rules have tests of their own, on invented series. This ties those series to real nodes. */
@Tag("long")
class AlertMetricsTest {
    @Test
    @Timeout(120)
    void nodesExportWhatTheRulesReadAndShowALostPeer(@TempDir Path directory) throws IOException, InterruptedException {
        List<String> read = Pattern.compile("idgraph_\\w+")
                .matcher(Files.readString(Path.of("../../deploy/alerts.yml")))
                .results()
                .map(MatchResult::group)
                .toList();
        try (LocalCluster cluster =
                LocalCluster.onFreePorts(directory, 3).nodeOptions(_ -> List.of("--open-metrics"))) {
            cluster.awaitServing(cluster.up(3));
            awaitMetrics(cluster, "idgraph_nodes_down 0.0", "idgraph_shards_degraded 0.0");

            cluster.kill(2);
            awaitMetrics(cluster, "idgraph_nodes_down 1.0", "idgraph_shards_degraded [1-9]");

            cluster.kill(1);
            awaitMetrics(
                    cluster,
                    "idgraph_ready 0.0",
                    "idgraph_replicas_leaderless [1-9]",
                    "idgraph_problems\\{kind=\"stalled_shard\"} [1-9]");
            assertThat(scrape(cluster))
                    .contains(read)
                    .contains("process_cpu_seconds_total", "process_open_fds", "process_max_fds");
        }
    }

    private static void awaitMetrics(LocalCluster cluster, String... lines) throws IOException, InterruptedException {
        for (String line : lines) {
            while (!Pattern.compile("(?m)^" + line).matcher(scrape(cluster)).find()) {
                Thread.sleep(200);
            }
        }
    }

    private static String scrape(LocalCluster cluster) throws IOException {
        try (InputStream body = cluster.url(0).resolve("/metrics").toURL().openStream()) {
            return new String(body.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
