package io.idgraph.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.node.NodeSettings;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SeveralLoopsTest {
    private static final List<String> NODES = List.of("node-0", "node-1", "node-2");
    private static final int TENANTS = 9;
    private static final String ANSWERED = "idgraph_lookups_local_total{outcome=\"answered\"}";

    @ParameterizedTest
    @CsvSource({"1, 8, 1", "2, 8, 2", "4, 16, 3", "8, 32, 6", "8, 2, 1", "64, 256, 8"})
    void theUsualNumberFollowsTheMachine(int cores, long gibibytes, int loops) {
        assertThat(NodeOptions.loopsFor(cores, gibibytes << 30)).isEqualTo(loops);
    }

    @Test
    void usersSeeWholeNodesAndOneConnectionReadsEveryLoopsReplicas() throws IOException {
        try (var cluster = start(Files.createTempDirectory("idgraph-loops"), 3)) {
            TestClient admin = cluster.admin();
            List<String> tenants = fill(cluster);

            JsonNode view = admin.get("/v1/cluster").ok();
            assertThat(view.get("nodes").findValuesAsText("id")).isEqualTo(NODES);
            assertThat(view.get("shards").findValues("replicas"))
                    .containsOnly(TestClient.json("['node-0','node-1','node-2']"));
            assertThat(admin.get("/v1/routes").ok().get("endpoints")).hasSize(3);
            assertThat(metric(admin, "idgraph_loops")).isEqualTo(3);
            admin.post("/v1/nodes/node-0/decommission", "{}").fails(409, "conflict");
            admin.post("/v1/nodes/node-0~1/decommission", "{}").fails(404, "not_found");
            for (String tenant : tenants) {
                double before = metric(admin, ANSWERED);
                TestCluster.await(() -> {
                    IntStream.range(0, 8).forEach(_ -> admin.get(tenant + "/resolve?identifier=login:ada&at_least=1"));
                    return metric(admin, ANSWERED) > before;
                });
            }
            assertThat(metric(admin, "idgraph_lookups_windows_borrowed_total")).isPositive();
        }
    }

    @Test
    void aNodeRunsAllItsLoopsWhateverIsLeftOfItsDirectory() throws IOException {
        Path directory = Files.createTempDirectory("idgraph-loops");
        var first = start(directory, 3);
        List<String> tenants = fill(first);
        first.stop();
        Files.move(directory.resolve("node-0"), directory.resolve("lost"));
        Files.createDirectory(directory.resolve("node-0"));

        try (var cluster = start(directory, 1)) {
            for (TestClient node : cluster.adminOfEachNode()) {
                TestCluster.await(() -> metric(node, "idgraph_loops") == 3 && metric(node, "idgraph_replicas") == 10);
                for (String tenant : tenants) {
                    assertThat(node.get(tenant + "/resolve?identifier=login:ada")
                                    .ok()
                                    .get("size")
                                    .asInt())
                            .isEqualTo(2);
                }
            }
        }
    }

    @Test
    void aRestoreOnAnyLoopCanBeFollowedByAClientThatEscapesItsId(@TempDir Path archive) throws IOException {
        try (var cluster = start(Files.createTempDirectory("idgraph-loops"), 3)) {
            fill(cluster);
            List<String> ids = new ArrayList<>();
            TestCluster.await(() -> {
                cluster.adminOfEachNode()
                        .forEach(node -> ids.add(node.post("/v1/restores", "{all:true, url:'" + archive + "'}")
                                .ok()
                                .get("id")
                                .asText()));
                return ids.stream().anyMatch(id -> id.contains("~"));
            });

            for (String id : ids) {
                cluster.admin()
                        .get("/v1/restores/" + URLEncoder.encode(id, UTF_8))
                        .ok();
            }
        }
    }

    @Test
    void aDirectoryKnowsOfALoopWhoseFolderIsMissing(@TempDir Path root) throws IOException {
        var directories = new LoopDirectories(root);
        Files.createFile(directories.create(1, 3).resolve("log-000000000000"));
        Files.delete(directories.create(2, 3));

        assertThat(directories.count()).isEqualTo(3);
        assertThat(directories.missing()).containsExactly(root.resolve("loop-2"));
        assertThatIOException().isThrownBy(() -> NodeProcess.format(root));
    }

    private static TestCluster start(Path directory, int loops) throws IOException {
        return new TestCluster(directory, NodeSettings.defaults(), NODES.size(), loops);
    }

    private static List<String> fill(TestCluster cluster) {
        TestCluster.await(
                () -> cluster.admin().get("/v1/cluster").ok().get("shards").size() == 9);
        List<String> tenants =
                Stream.generate(() -> cluster.newTenant("{}")).limit(TENANTS).toList();
        tenants.forEach(tenant -> cluster.admin()
                .post(tenant + "/events", "[{ts:1, identifiers:['login:ada','cookie:c1']}]")
                .ok());
        return tenants;
    }

    private static double metric(TestClient node, String name) {
        return node.get("/metrics")
                .body()
                .lines()
                .filter(line -> line.startsWith(name + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
                .sum();
    }
}
