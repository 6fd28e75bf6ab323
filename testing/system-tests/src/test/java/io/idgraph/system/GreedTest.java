package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.checks.storms.Figure;
import io.idgraph.checks.storms.Storm;
import io.idgraph.checks.storms.StormRunner;
import io.idgraph.checks.storms.Strength;
import io.idgraph.cli.local.LocalCluster;
import io.idgraph.cli.testing.ScratchCluster;
import io.idgraph.testkit.http.Api;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The short forms of the storms that need nodes of their own: the same requests, but fewer, and nothing timed. */
@Tag("long")
class GreedTest {
    private static final long SEED = 1;

    @ParameterizedTest
    @EnumSource(names = {"BATCHES", "GREED"})
    void theWorstLegalRequestsKillNoSmallNodeAndFailNoNeighbour(Storm storm) throws IOException {
        List<String> options = List.of("--memory=" + storm.nodeMebibytes() + "m");
        try (var cluster =
                new ScratchCluster(Path.of("target").toAbsolutePath(), null, LocalCluster.FOUNDERS, options)) {
            cluster.keepFiles(true);
            cluster.useJvmOptions(SharedCluster.SHORT_LIVED_JVM);
            cluster.growTo(LocalCluster.FOUNDERS);
            try (Api api = cluster.connect()) {
                var runner = new StormRunner(api, cluster, Strength.SMALL, SEED);
                for (int partitions : List.of(1, 4)) {
                    StormRunner.Report report = runner.run(storm, partitions, _ -> {});

                    assertThat(report.violations().broken())
                            .as("%s", report.violations())
                            .isEmpty();
                    assertThat(report.figures())
                            .filteredOn(figure -> !figure.name().matches(".*(_ms|_percent)"))
                            .anyMatch(figure -> figure.name().equals("node_peak_resident_mib"))
                            .allMatch(Figure::isMet);
                }
            }
            cluster.keepFiles(false);
        }
    }
}
