package io.idgraph.server.api;

import static io.idgraph.server.TestClient.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TestCluster.Shared.class)
record MixedChangesTest(TestCluster cluster) {
    @Test
    void aWaitEndsWithTheTenantsThatHaveChanges() {
        String idle = cluster.newTenant("{}");
        String busy = cluster.newTenant("{partitions: 2}");
        TestClient admin = cluster.admin();
        // The record of changes reaches past position 2, though no change does.
        admin.post(idle + "/events", "[{ts:1, identifiers:['login:ada']}, {ts:2, identifiers:['login:ada']}]")
                .ok();
        String body = "{wait: 30, after: {%s: 2, %s: 0}}".formatted(nameOf(idle), nameOf(busy));
        var waiting = CompletableFuture.supplyAsync(() -> admin.post("/v1/changes", body), Thread::startVirtualThread);
        admin.post(busy + "/events", "[{ts:1, identifiers:['login:bob']}]").ok();

        JsonNode tenants = waiting.join().ok().get("tenants");
        assertThat(tenants.fieldNames()).toIterable().containsExactly(nameOf(busy));
        assertThat(tenants.get(nameOf(busy)))
                .isEqualTo(admin.get(busy + "/changes").ok());
    }

    @Test
    void onceTheWaitIsOverEachTenantHasAPageOrFailsByItself() {
        String own = cluster.newTenant("{}");
        String other = cluster.newTenant("{}");
        String ahead = cluster.newTenant("{}");
        cluster.admin()
                .post(own + "/events", "[{ts:1, identifiers:['login:ada']}, {ts:2, identifiers:['login:ada']}]")
                .ok();
        String body = "{after: {%s: 2, %s: 0, %s: 9, nobody: 0, '?': 0}}"
                .formatted(nameOf(own), nameOf(other), nameOf(ahead));

        JsonNode all = cluster.admin().post("/v1/changes", body).ok().get("tenants");
        assertThat(all.get(nameOf(own))).isEqualTo(json("{changes: [], as_of: 3}"));
        assertThat(all.get(nameOf(other))).isEqualTo(json("{changes: [], as_of: 1}"));
        assertThat(all.get(nameOf(ahead)).get("error").textValue()).isEqualTo("position_ahead");
        assertThat(all.get("nobody").get("error").textValue()).isEqualTo("unknown_tenant");
        JsonNode ofOneKey = cluster.client(cluster.newKey(own, "read"))
                .post("/v1/changes", body)
                .ok()
                .get("tenants");
        assertThat(ofOneKey.findValuesAsText("error")).hasSize(4).containsOnly("unknown_tenant");
    }

    @Test
    void refusesWhatItCouldMisread() {
        for (String body : List.of(
                "{}",
                "{after: []}",
                "{after: {a: -1}}",
                "{after: {a: '1'}}",
                "{after: {}, wait: 0.5}",
                "{after: {}, limit: 0}")) {
            cluster.admin().post("/v1/changes", body).fails(400, "malformed");
        }
    }

    private static String nameOf(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }
}
