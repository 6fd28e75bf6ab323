package io.idgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TestCluster.Shared.class)
record DeleteTenantTest(TestCluster cluster) {
    @Test
    void itNeedsTheNameTwiceAndEndsTheKeysOnEveryNode() {
        String tenant = cluster.newTenant("{}");
        String name = tenant.substring(tenant.lastIndexOf('/') + 1);
        String key = cluster.newKey(tenant, "admin");
        TestClient admin = cluster.admin();
        admin.post(tenant + "/events", "[{ts:1, identifiers:['login:ada']}]").ok();

        admin.send("DELETE", tenant, "").fails(400, "malformed");
        admin.send("DELETE", tenant + "?confirm=other", "").fails(400, "malformed");
        assertThat(admin.send("DELETE", tenant + "?confirm=" + name, "")
                        .ok()
                        .get("deleted")
                        .textValue())
                .isEqualTo(name);

        admin.send("DELETE", tenant + "?confirm=" + name, "").fails(404, "unknown_tenant");
        assertThat(admin.send("PUT", tenant, "{}").ok().get("identifiers").intValue())
                .isZero();
        admin.get(tenant + "/changes?after=2").fails(410, "gone");
        admin.get(tenant + "/changes?after=0").ok();
        assertThat(admin.get(tenant + "/keys").ok().get("keys")).isEmpty();
        cluster.adminOfEachNode()
                .forEach(node -> new TestClient(node.url(), key).get(tenant).fails(401, "unauthorized"));
    }
}
