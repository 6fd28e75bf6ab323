package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cli.local.LocalCluster;
import io.idgraph.client.ClusterInfo;
import io.idgraph.client.Event;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.Tenant;
import io.idgraph.testkit.Workers;
import io.idgraph.testkit.clients.Exercise;
import io.idgraph.testkit.clients.Subject;
import io.idgraph.testkit.clients.Trial;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Replicas;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** This build is the old side of an upgrade to the {@link NextRelease}. The second node has two loops. */
@Tag("long")
@Timeout(600)
class RollingUpgradeTest {
    private static final int NODES = 3;
    private static final int AFTER = NextRelease.LEVEL;
    private static final int BEFORE = AFTER - 1;
    private static final List<String> OLD = List.of();
    private static final Duration REST = Duration.ofMillis(100);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    private final Map<Integer, List<String>> releases = new HashMap<>();
    private List<String> next;
    private LocalCluster cluster;
    private IdgraphClient client;
    private volatile boolean isOver;

    @BeforeEach
    void start() throws IOException {
        next = NextRelease.build(directory.resolve("next"));
        cluster = LocalCluster.onFreePorts(directory.resolve("cluster"), NODES)
                .jvmOptions(node -> releases.getOrDefault(node, OLD))
                .nodeOptions(node -> List.of("--loops=" + (node == 1 ? 2 : 1)));
        cluster.up(NODES);
        client = cluster.client();
    }

    @AfterEach
    void stop() throws IOException {
        isOver = true;
        cluster.close();
    }

    @Test
    void aClusterGoesForwardBackAndForwardForGoodWithNoFailedCall() throws Exception {
        String id = run("status", "--json").json().path("id").asText();
        List<Subject> subjects =
                Subject.usual("check-", 1, new Subject.Shoppers(5_000, 25, Long.MAX_VALUE), Long.MAX_VALUE);
        try (var api = new Api(cluster.urls(), cluster.adminKey(), null);
                Trial trial = Trial.start(api, subjects, new Exercise.Crowd(1, REST))) {
            var applications = new Workers();
            applications.start(() -> writeAndReadBack(client.tenant("whole"), 1));
            applications.start(() -> writeAndReadBack(client.tenant("spread"), 4));

            restart(0, next);
            Run refused = run("upgrade", "finalize");
            assertThat(refused.exitCode()).isNotZero();
            assertThat(refused.err()).contains("older release: node-1, node-2.");
            restart(1, next);
            restart(2, next);
            roll(OLD);
            roll(next);
            assertThat(run("status").out()).contains(BEFORE + "-" + AFTER, "at level " + BEFORE, "upgrade finalize");
            assertThat(logOf(0) + logOf(1) + logOf(2)).doesNotContain(NextRelease.NEW_FORMAT_APPLIED);

            assertThat(run("upgrade", "finalize").succeeded().out()).contains("at level " + AFTER);
            for (int node : List.of(0, 1, 2)) {
                await(() -> logOf(node).contains(NextRelease.NEW_FORMAT_APPLIED));
            }
            theOldReleaseRefusesItsDirectory(1);
            peersRefuseTheOldRelease(2);

            isOver = true;
            applications.join();
            trial.stop();
            assertThat(trial.finish())
                    .allSatisfy((_, verdict) ->
                            assertThat(verdict.passed()).as("%s", verdict).isTrue());
            assertThat(Replicas.differences(api)).isEmpty();
        }
        assertThat(client.cluster().level()).isEqualTo(AFTER);
        assertThat(run("status", "--json").json().path("id").asText()).isEqualTo(id);
        assertThat(logOf(0) + logOf(1) + logOf(2)).doesNotContain("Internal error", "malformed message");
    }

    private void theOldReleaseRefusesItsDirectory(int node) throws Exception {
        cluster.stop(node);
        Map<Path, Integer> files = hashesOfFiles(node);

        assertThatThrownBy(() -> restart(node, OLD))
                .hasMessageContainingAll(
                        "has stopped",
                        "the data directory is at level " + AFTER,
                        "start the node with the newer release");

        assertThat(hashesOfFiles(node)).isEqualTo(files);
        restart(node, next);
    }

    private void peersRefuseTheOldRelease(int node) throws Exception {
        cluster.stop(node);
        Files.move(cluster.nodeDir(node), directory.resolve("lost"));
        releases.put(node, OLD);

        cluster.start(node);

        await(() -> logOf(node).contains("Problem (wrong_release)"));
        await(() -> run("status").out().contains("is refused: the cluster is at level " + AFTER));
        restart(node, next);
    }

    /** With the client's default retries. The checker's clients make single attempts, also at a node that is stopped. */
    private void writeAndReadBack(Tenant tenant, int partitions) {
        tenant.put(Map.of("partitions", partitions));
        for (int i = 0; !isOver; i++) {
            tenant.send(List.of(Event.link(System.currentTimeMillis(), "login:person" + i, "cookie:browser" + i)));
            assertThat(tenant.resolve("cookie:browser" + i).orElseThrow().profileId())
                    .isEqualTo(tenant.resolve("login:person" + i).orElseThrow().profileId());
            LockSupport.parkNanos(REST.toNanos() / 10);
        }
    }

    private void roll(List<String> release) throws Exception {
        for (int node = 0; node < NODES; node++) {
            restart(node, release);
        }
    }

    private void restart(int node, List<String> release) throws Exception {
        cluster.stop(node);
        releases.put(node, release);
        cluster.start(node);
        cluster.awaitServing(List.of(node));
        await(() -> {
            List<ClusterInfo.Node> nodes = client.cluster().nodes();
            return nodes.stream().allMatch(ClusterInfo.Node::isUp)
                    && nodes.get(node).maxLevel() == (release.equals(OLD) ? BEFORE : AFTER);
        });
    }

    private Run run(String... command) {
        return Run.of(Stream.concat(
                        Stream.of(command),
                        Stream.of("--dir", directory.resolve("cluster").toString()))
                .toArray(String[]::new));
    }

    private String logOf(int node) throws IOException {
        return Files.readString(cluster.logFile(node));
    }

    private Map<Path, Integer> hashesOfFiles(int node) throws IOException {
        Map<Path, Integer> hashes = new TreeMap<>();
        try (Stream<Path> files = Files.walk(cluster.nodeDir(node))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                hashes.put(file, Arrays.hashCode(Files.readAllBytes(file)));
            }
        }
        return hashes;
    }

    private static void await(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(REST);
        }
    }
}
