package io.idgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TestCluster.Shared.class)
class RouteCallsTest {
    private final TestCluster cluster;

    RouteCallsTest(TestCluster cluster) {
        this.cluster = cluster;
    }

    @Test
    void aTenantsKeyLearnsOfItsOwnShardsAlone() {
        String tenant = cluster.newTenant("{}");
        cluster.newTenant("{}");

        JsonNode routes = cluster.client(cluster.newKey(tenant, "write"))
                .get("/v1/routes")
                .ok();

        assertThat(routes.get("homes").properties()).hasSize(1);
        assertThat(routes.get("homes").get(nameOf(tenant)).intValue()).isZero();
        assertThat(routes.get("slots")).isEmpty();
        assertThat(routes.get("away").isArray()).isTrue();
        assertThat(routes.get("shards"))
                .singleElement()
                .satisfies(replicas -> assertThat(replicas).hasSize(3));
        assertThat(routes.get("endpoints").findValuesAsText("url"))
                .containsExactlyInAnyOrderElementsOf(
                        cluster.adminOfEachNode().stream().map(TestClient::url).toList());
    }

    @Test
    void aSpreadTenantsSlotsAreSharedEvenlyAndLeadersComeFirst() {
        String tenant = cluster.newTenant("{\"partitions\": 4}");
        TestClient client = cluster.client(cluster.newKey(tenant, "resolve"));
        TestCluster.await(() -> client.get("/v1/routes").ok().get("slots").has(nameOf(tenant)));

        JsonNode ranges = client.get("/v1/routes").ok().get("slots").get(nameOf(tenant));
        int[] shares = new int[4];
        for (int i = 0; i < ranges.size(); i++) {
            int end = i + 1 < ranges.size() ? ranges.get(i + 1).get(0).intValue() : 1 << 16;
            shares[ranges.get(i).get(1).intValue()] +=
                    end - ranges.get(i).get(0).intValue();
        }
        assertThat(shares).containsOnly(1 << 14);
        TestCluster.await(() -> {
            JsonNode routes = client.get("/v1/routes").ok();
            return routes.at("/endpoints/" + routes.at("/shards/0/0") + "/url")
                    .asText()
                    .equals(leaderUrl(tenant));
        });
    }

    private String leaderUrl(String tenant) {
        JsonNode view = cluster.admin().get("/v1/cluster").ok();
        JsonNode home =
                byId(view.get("shards"), cluster.admin().get(tenant).ok().get("home"));
        return byId(view.get("nodes"), home.path("leader")).path("url").asText();
    }

    private static JsonNode byId(JsonNode items, JsonNode id) {
        return items.valueStream()
                .filter(item -> item.get("id").equals(id))
                .findFirst()
                .orElse(items.path("none"));
    }

    private static String nameOf(String tenantPath) {
        return tenantPath.substring(tenantPath.lastIndexOf('/') + 1);
    }
}
