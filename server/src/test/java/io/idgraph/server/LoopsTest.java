package io.idgraph.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.platform.system.ClusterCredentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three real nodes of two loops each, with TLS between them. */
@Tag("long")
class LoopsTest {
    private static final List<String> IDS = List.of("a", "b", "c");
    private static final int TENANTS = 12;

    @TempDir
    Path directory;

    private final List<NodeProcess> nodes = new ArrayList<>();
    private final Map<String, String> seeds = new TreeMap<>();
    private String adminKey;

    @AfterEach
    void stop() {
        nodes.forEach(NodeProcess::close);
        nodes.clear();
    }

    @Test
    void aNodeWithSeveralLoopsIsOneToItsOperatorAndKeepsThemAll() throws IOException {
        ClusterCredentials credentials = ClusterCredentials.create(directory);
        credentials.issueCertificate(List.of("localhost"));
        adminKey = credentials.adminKey();
        List<InetSocketAddress> peers = TestCluster.freeAddresses(IDS.size());
        for (String id : IDS) {
            NodeProcess.format(directory.resolve(id));
            seeds.put(id, "localhost:" + peers.get(seeds.size()).getPort());
        }
        TestClient admin = start(2);
        TestCluster.await(() -> admin.get("/v1/cluster").ok().get("shards").size() == 6);
        for (int i = 0; i < TENANTS; i++) {
            admin.send("PUT", "/v1/tenants/t" + i, "{}").ok();
            admin.post(
                            "/v1/tenants/t" + i + "/events",
                            "{\"op\":\"link\",\"id\":\"e1\",\"ts\":1767225600000,\"identifiers\":[\"login:u-48213\",\"cookie:5f2c9a71e0\"]}")
                    .ok();
        }

        JsonNode cluster = admin.get("/v1/cluster").ok();
        assertThat(cluster.get("nodes").valueStream())
                .map(node -> node.get("id").asText())
                .isEqualTo(IDS);
        assertThat(cluster.get("nodes").valueStream())
                .allMatch(node -> node.get("loops").size() == 2);
        assertThat(cluster.get("shards").valueStream())
                .allSatisfy(shard -> assertThat(shard.get("replicas").valueStream())
                        .map(JsonNode::asText)
                        .containsExactlyInAnyOrderElementsOf(IDS));
        assertThat(cluster.get("problems")).isEmpty();
        assertThat(admin.get("/metrics").body()).contains("idgraph_ready{loop=\"0\"}", "idgraph_ready{loop=\"1\"}");
        admin.post("/v1/nodes/c/decommission", "").fails(409, "conflict");
        requireEveryEndpointToServe(admin);

        stop();
        assertThatIllegalArgumentException().isThrownBy(() -> options("a", 1)).withMessageContaining("2 loops");
        requireEveryEndpointToServe(start(null));
    }

    private void requireEveryEndpointToServe(TestClient admin) {
        List<String> endpoints = admin.get("/v1/routes").ok().get("endpoints").findValuesAsText("url");
        assertThat(endpoints).hasSize(6).doesNotHaveDuplicates();
        for (String endpoint : endpoints) {
            var client = new TestClient(endpoint, adminKey);
            for (int i = 0; i < TENANTS; i++) {
                assertThat(client.get("/v1/tenants/t" + i + "/resolve?identifier=cookie:5f2c9a71e0")
                                .ok()
                                .get("size")
                                .asInt())
                        .isEqualTo(2);
            }
        }
    }

    private TestClient start(@Nullable Integer loops) throws IOException {
        for (String id : IDS) {
            nodes.add(NodeProcess.start(options(id, loops)));
        }
        nodes.forEach(node -> TestCluster.await(
                () -> new TestClient(node.url(), null).get("/readyz").status() == 200));
        return new TestClient(nodes.getFirst().url(), adminKey);
    }

    private NodeOptions options(String id, @Nullable Integer loops) throws IOException {
        int peerPort = Integer.parseInt(seeds.get(id).split(":", -1)[1]);
        return NodeOptions.builder(id, directory.resolve(id), directory)
                .peer(new InetSocketAddress(peerPort))
                .http(TestCluster.freeRange(3))
                .seeds(seeds)
                .memoryBytes(2L << 30)
                .loops(loops)
                .build();
    }
}
