package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cli.local.LocalCluster;
import io.idgraph.client.ClusterInfo;
import io.idgraph.client.Event;
import io.idgraph.client.Export;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.IdgraphException;
import io.idgraph.client.Tenant;
import io.idgraph.control.api.Levels;
import io.idgraph.testkit.Workers;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Replicas;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Real nodes at level 1, of 0.5.0 or of a 0.5.1 that was never finalized, give way to this release under load. */
@Tag("long")
@Tag("upgrade")
@Timeout(600)
class StoppedUpgradeTest {
    private static final List<Integer> NODES = List.of(0, 1, 2);
    private static final Map<String, Integer> PARTITIONS = Map.of("whole", 1, "spread", 4);
    private static final int WRITERS_OF_EACH = 4;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    private final Map<Integer, Release> releases = new ConcurrentHashMap<>();
    private final Map<String, Set<Set<String>>> acknowledged = new ConcurrentHashMap<>();
    private final Workers writers = new Workers();
    private Release old;
    private LocalCluster cluster;
    private IdgraphClient client;
    private volatile boolean isOver;

    @AfterEach
    void stop() throws IOException {
        isOver = true;
        if (cluster != null) {
            cluster.close();
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 1", "true, 0", "true, 2"})
    void unequalLogsOpenWholeThoughOneComesLate(boolean canRise, int late) throws Exception {
        startAtFirstLevel(canRise);
        killInTurn();

        checkUpgrade(NODES.stream().filter(node -> node != late).toList());
    }

    /** Rebooted nodes wait for all their peers, as at any start. */
    @Test
    void soDoTheyAfterAPowerLoss() throws Exception {
        startAtFirstLevel(false);
        killInTurn();
        for (int node : NODES) {
            cluster.reboot(node);
        }

        checkUpgrade(NODES);
    }

    @Test
    void andWithoutOneOfThemOnceAnOperatorVouches() throws Exception {
        startAtFirstLevel(false);
        killInTurn();
        for (int node : NODES) {
            cluster.reboot(node);
        }
        List<Integer> first = List.of(0, 2);
        for (int node : first) {
            releases.put(node, Release.THIS);
            cluster.start(node);
        }
        await(() -> (logOf(0) + logOf(2)).contains("Start node-1; or, if no disk was restored, run idgraph vouch"));

        client.vouch(List.of("node-0", "node-2"));

        checkUpgrade(first);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatFindsSuchPeersRunningSaysWhatToDoAndCanGoBack(boolean canRise) throws Exception {
        startAtFirstLevel(canRise);
        cluster.stop(1);
        releases.put(1, Release.THIS);

        cluster.start(1);

        await(() -> logOf(1).contains("Stop all nodes, and then start them all with this release"));
        awaitWrites();
        cluster.stop(1);
        start(old, List.of(1));
        await(() -> client.cluster().nodes().stream().allMatch(ClusterInfo.Node::isUp));
        assertThat(client.cluster().level()).isEqualTo(Levels.FIRST);

        cluster.down();
        start(Release.THIS, NODES);
        assertThat(client.cluster().level()).isEqualTo(Levels.SECOND);
        finish();
    }

    /** The node that dies first has the shortest logs, and the last may have entries that no quorum has. */
    private void killInTurn() throws Exception {
        cluster.kill(2);
        awaitWrites();
        cluster.kill(1);
        Thread.sleep(300);
        cluster.kill(0);
    }

    private void checkUpgrade(List<Integer> first) throws Exception {
        start(Release.THIS, first);
        assertThat(client.cluster().level()).isEqualTo(Levels.SECOND);
        awaitWrites();
        assertNothingIsLost();
        start(Release.THIS, NODES);
        await(() -> client.cluster().nodes().stream()
                .allMatch(node -> node.isUp() && node.maxLevel() == Release.THIS.level()));
        assertThat(client.finalizeUpgrade()).isEqualTo(Release.THIS.level());
        awaitWrites();
        for (int node : NODES) {
            cluster.kill(node);
        }
        start(Release.THIS, NODES);

        finish();
    }

    private void startAtFirstLevel(boolean canRise) throws Exception {
        old = PastRelease.OF_FIRST_LEVEL.build(directory.resolve("first"));
        cluster = LocalCluster.onFreePorts(directory.resolve("cluster"), NODES.size())
                .jvmOptions(node -> releases.getOrDefault(node, old).jvmOptions())
                .nodeOptions(node -> List.of("--loops=" + (node == 1 ? 2 : 1)));
        cluster.up(NODES.size());
        if (canRise) {
            cluster.down();
            old = PastRelease.OF_SECOND_LEVEL.build(directory.resolve("second"));
            start(old, NODES);
        }
        client = cluster.client();
        assertThat(client.cluster().level()).isEqualTo(Levels.FIRST);
        PARTITIONS.forEach((name, partitions) -> {
            Tenant tenant = client.tenant(name);
            tenant.put(Map.of("partitions", partitions));
            acknowledged.put(name, ConcurrentHashMap.newKeySet());
            for (int i = 0; i < WRITERS_OF_EACH; i++) {
                String prefix = "w" + i + "-";
                writers.start(() -> write(tenant, prefix, acknowledged.get(name)));
            }
        });
        awaitWrites();
    }

    private void write(Tenant tenant, String prefix, Set<Set<String>> saved) {
        for (int i = 0; !isOver; i++) {
            String login = "login:" + prefix + i;
            String cookie = "cookie:" + prefix + i;
            try {
                tenant.send(List.of(Event.link(System.currentTimeMillis(), login, cookie)));
                saved.add(Set.of(login, cookie));
            } catch (IdgraphException _) {
                // The stop may outlast its retries.
            }
        }
    }

    private void awaitWrites() throws Exception {
        for (Set<Set<String>> saved : acknowledged.values()) {
            int before = saved.size();
            await(() -> saved.size() > before + 200);
        }
    }

    private void finish() throws Exception {
        awaitWrites();
        isOver = true;
        writers.join();
        assertNothingIsLost();
        try (var api = new Api(cluster.urls(), cluster.adminKey(), null)) {
            assertThat(Replicas.differences(api)).isEmpty();
        }
        assertThat(logOf(0) + logOf(1) + logOf(2)).doesNotContain("Internal error", "malformed message");
    }

    private void assertNothingIsLost() {
        acknowledged.forEach((name, saved) -> {
            Set<Set<String>> missing = new HashSet<>(saved);
            try (Export export = client.tenant(name).export()) {
                export.forEach(profile -> missing.remove(Set.copyOf(profile.identifiers())));
            }
            assertThat(missing).as(name).isEmpty();
        });
    }

    private void start(Release release, List<Integer> nodes) throws IOException {
        for (int node : nodes) {
            releases.put(node, release);
            cluster.start(node);
        }
        cluster.awaitServing(nodes);
    }

    private String logOf(int node) throws IOException {
        return Files.readString(cluster.logFile(node));
    }

    private static void await(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(Duration.ofMillis(100));
        }
    }
}
