package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cli.local.LocalCluster;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.storms.Figure;
import io.idgraph.testkit.storms.Storm;
import io.idgraph.testkit.storms.StormRunner;
import io.idgraph.testkit.storms.Strength;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The short form of {@code idgraph storms greed}: the same requests, from fewer connections, and nothing timed. */
@Tag("long")
class GreedTest {
    private static final long SEED = 1;

    @Test
    void theWorstLegalRequestsKillNoSmallNodeAndFailNoNeighbour() throws IOException {
        Path directory = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "greed-");
        try (LocalCluster cluster = LocalCluster.onFreePorts(directory, LocalCluster.FOUNDERS)
                .jvmOptions(_ -> SharedCluster.SHORT_LIVED_JVM)
                .nodeOptions(_ -> List.of("--memory=" + Storm.GREED.nodeMebibytes() + "m"))) {
            cluster.up(LocalCluster.FOUNDERS);
            List<Long> pids = IntStream.range(0, LocalCluster.FOUNDERS)
                    .mapToObj(node -> cluster.process(node).orElseThrow().pid())
                    .toList();
            try (var api = new Api(cluster.urls(), cluster.adminKey(), null)) {
                var runner = new StormRunner(api, pids, Strength.SMALL, SEED);
                for (int partitions : List.of(1, 4)) {
                    StormRunner.Report report = runner.run(Storm.GREED, partitions, _ -> {});

                    assertThat(report.violations().broken()).isEmpty();
                    assertThat(report.figures())
                            .filteredOn(figure -> !figure.name().matches(".*(_ms|_percent)"))
                            .anyMatch(figure -> figure.name().equals("node_peak_resident_mib"))
                            .allMatch(Figure::isMet);
                }
            }
        }
    }
}
