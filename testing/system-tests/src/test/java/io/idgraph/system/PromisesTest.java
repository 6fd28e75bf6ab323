package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.checks.faults.Fault;
import io.idgraph.checks.faults.FaultRunner;
import io.idgraph.cli.testing.ScratchCluster;
import io.idgraph.testkit.clients.Exercise;
import io.idgraph.testkit.clients.Subject;
import io.idgraph.testkit.clients.Trial;
import io.idgraph.testkit.history.Verdict;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.nodes.Switchboard;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The six promises on three real processes. {@code idgraph check} and {@code idgraph faults} are the full versions. */
class PromisesTest {
    private static final long SEED = 1;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private static Path directory;

    private static ScratchCluster cluster;
    private static Api api;
    private static FaultRunner faults;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new ScratchCluster(directory, null, 3, List.of());
        cluster.keepFiles(true);
        cluster.useJvmOptions(SharedCluster.SHORT_LIVED_JVM);
        Switchboard network = cluster.behindSwitchboard();
        cluster.growTo(3);
        api = cluster.connect();
        faults = new FaultRunner(cluster, network, api, SEED, directory);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
        if (api != null) {
            api.close();
        }
    }

    @Test
    void concurrentClientsThroughAllNodesGetTheModelsAnswers() throws IOException {
        List<Subject> subjects = Subject.usual("calm-", SEED, new Subject.Shoppers(2000, 250, 25_000), 3000);
        try (Trial trial = Trial.start(api, subjects, new Exercise.Crowd(4, Duration.ZERO))) {
            assertPassed(trial.finish());
        }
    }

    @Tag("long")
    @ParameterizedTest
    @EnumSource(names = {"KILL", "KILL_ALL"})
    void everyPromiseHoldsThrough(Fault fault) throws IOException {
        assertPassed(faults.run(fault));
    }

    private static void assertPassed(Map<String, Verdict> verdicts) {
        assertThat(verdicts).hasSize(4).allSatisfy((_, verdict) -> verdict.requirePassed());
    }
}
