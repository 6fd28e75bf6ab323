package io.idgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import io.idgraph.server.http.HttpLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TestCluster.Shared.class)
class OperatorCallsTest {
    private final TestCluster cluster;
    private final TestClient admin;

    OperatorCallsTest(TestCluster cluster) {
        this.cluster = cluster;
        this.admin = cluster.admin();
    }

    @Test
    void aBalancersProbeMayUseOptionsAndParametersOfItsOwn() {
        for (String path : new String[] {"/readyz", "/healthz"}) {
            assertThat(cluster.client(null).send("OPTIONS", path, "").status()).isEqualTo(200);
            assertThat(cluster.client(null).get(path + "?from=balancer").status())
                    .isEqualTo(200);
        }
        admin.get("/readyz?caught-up=true").fails(400, "malformed");
        admin.send("OPTIONS", "/v1/cluster", "").fails(405, "method_not_allowed");
    }

    @Test
    void activityHasEveryNodesTotals() {
        String tenant = cluster.newTenant("{}");
        admin.post(tenant + "/events", "[{ts: 1, identifiers: ['login:a']}, {ts: 1, identifiers: ['login:null']}]")
                .ok();

        JsonNode activity = admin.get("/v1/cluster/activity").ok();

        assertThat(activity.get("missing_nodes")).isEmpty();
        assertThat(activity.get("nodes"))
                .hasSameSizeAs(admin.get("/v1/cluster").ok().get("nodes"));
        assertThat(activity.get("nodes"))
                .anySatisfy(node -> assertThat(
                                List.of("/events_saved", "/events_refused", "/bytes", "/limit_bytes", "/replicas"))
                        .allMatch(field -> node.at(field).asLong() > 0));
    }

    @Test
    void aHeadRequestGetsTheStatusWithoutABody() {
        for (String path : new String[] {"/readyz", "/healthz", "/metrics"}) {
            TestClient.Reply reply = cluster.admin().send("HEAD", path, "");
            assertThat(reply.status()).isEqualTo(200);
            assertThat(reply.body()).isEmpty();
        }
    }

    @Test
    void aCallThatWasSentTooLongAgoChangesNothing() {
        String tenant = cluster.newTenant("{max_profile_size: 50}");
        long now = admin.get("/v1/key").ok().get("now").asLong();
        String late = "?sent_at=" + (now - 7_001);

        admin.send("PUT", tenant + late, "{max_profile_size: 60}").fails(503, "unavailable");
        admin.post(tenant + "/keys" + late, "{scope: 'read'}").fails(503, "unavailable");
        admin.post("/v1/nodes/node-0/decommission" + late, "").fails(503, "unavailable");
        admin.post("/v1/cluster/accept-loss" + late, "{gone: []}").fails(503, "unavailable");
        admin.post(tenant + "/events" + late, "{op: 'block', id: 'b', identifiers: ['device:kiosk']}")
                .fails(503, "unavailable");

        assertThat(admin.get(tenant + "/blocked").ok().get("blocked")).isEmpty();
        assertThat(admin.get(tenant + "/keys").ok().get("keys")).isEmpty();
        assertThat(admin.send("PUT", tenant + "?sent_at=" + now, "{}")
                        .ok()
                        .get("max_profile_size")
                        .asInt())
                .isEqualTo(50);
    }

    @Test
    void aShorterTimeoutStillCountsFromTheCallsArrival() {
        String tenant = cluster.newTenant("{}");
        String block = "{tenant: '%s', op: 'block', id: 'b', identifiers: ['device:kiosk']}"
                .formatted(tenant.substring(tenant.lastIndexOf('/') + 1));
        long now = admin.get("/v1/key").ok().get("now").asLong();

        admin.post("/v1/events?timeout=3000&sent_at=" + (now - 3_001), block).ok();

        assertThat(admin.get(tenant + "/blocked").ok().get("blocked")).hasSize(1);
    }

    @Test
    void theDescriptionHasExactlyTheRoutes() {
        JsonNode description = admin.get("/v1/openapi.json").ok();
        List<String> described = new ArrayList<>();
        description
                .get("paths")
                .forEachEntry((path, methods) -> methods.forEachEntry(
                        (method, _) -> described.add(method.toUpperCase(Locale.ROOT) + " " + path)));

        Api api = new Api(
                new Api.Backend(null, null, null, null, null, new Healthy(), new AdminKeys(List.of("key")), false),
                new Metrics(),
                Api.newDoor(2, HttpLimits.forMemory(0)));

        assertThat(api.routes().stream().map(route -> route.method() + " " + route.path()))
                .containsExactlyInAnyOrderElementsOf(described);
        assertThat(description.findValuesAsText("$ref"))
                .isNotEmpty()
                .noneMatch(reference -> description.at(reference.substring(1)).isMissingNode());
    }

    @Test
    void showsNodesShardsAndTenants() {
        String tenant = cluster.newTenant("{}");
        TestCluster.await(
                () -> admin.get("/v1/cluster").ok().findValuesAsText("state").equals(List.of("up", "up", "up")));

        JsonNode view = admin.get("/v1/cluster").ok();

        assertThat(view.findValuesAsText("url"))
                .isEqualTo(
                        cluster.adminOfEachNode().stream().map(TestClient::url).toList());
        assertThat(view.get("shards").findValues("id"))
                .hasSizeGreaterThanOrEqualTo(4)
                .contains(admin.get(tenant).ok().get("home"));
        assertThat(admin.get("/v1/tenants").ok().get("tenants"))
                .contains(admin.get(tenant).ok().get("tenant"));
    }

    @Test
    void keepsTheLastThreeNodes() {
        admin.post("/v1/nodes/node-1/decommission", "").fails(409, "conflict");
        admin.post("/v1/nodes/node-9/decommission", "").fails(404, "not_found");
    }

    @Test
    void metricsCountEventsAndNameNoTenant() {
        String tenant = cluster.newTenant("{}");
        admin.post(tenant + "/events", "[{ts:1, identifiers:['login:a']}, {op:'merge'}]")
                .ok();

        assertThat(admin.get("/metrics").body())
                .containsPattern("idgraph_events_saved_total\\{status=\"applied\"} [1-9]")
                .containsPattern("idgraph_events_refused_total\\{reason=\"unknown_op\"} [1-9]")
                .contains(
                        "idgraph_ready 1.0",
                        "idgraph_http_requests_seconds_bucket{route=\"/v1/tenants/{tenant}/events\"")
                .doesNotContain(tenant);
    }

    @Test
    void staticFilesComeWithAStrictPolicyAndFromOneDirectoryOnly() {
        assertThat(admin.get("/v1/openapi.json")
                        .headers()
                        .firstValue("content-security-policy")
                        .orElseThrow())
                .startsWith("default-src 'none'")
                .doesNotContain("unsafe");
        admin.get("/console/..%2fio%2fidgraph%2fserver%2fopenapi.json").fails(404, "not_found");
        admin.get("/console/../io/idgraph/server/openapi.json").fails(404, "not_found");
    }

    @Test
    void wrongPathsAndMethodsAreNamed() {
        admin.get("/v2/cluster").fails(404, "not_found");
        admin.get("/v1/tenants/Not-Valid").fails(400, "malformed");
        TestClient.Reply reply = admin.send("POST", "/v1/tenants/t", "");
        reply.fails(405, "method_not_allowed");
        assertThat(reply.headers().firstValue("allow")).contains("DELETE, GET, PUT");
    }
}
