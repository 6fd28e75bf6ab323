package io.idgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call that states a tenant's ID reaches no later tenant with that name. */
@ExtendWith(TestCluster.Shared.class)
class MeantTenantTest {
    private static final String LINK = "{\"ts\":1,\"identifiers\":[\"login:ada\",\"cookie:c1\"]}";
    private static final String ERASURE = "{\"op\":\"erase\",\"id\":\"e\",\"identifiers\":[\"login:ada\"]}";

    private final TestClient admin;
    private final String tenant;
    private final String stated;

    MeantTenantTest(TestCluster cluster) {
        admin = cluster.admin();
        tenant = cluster.newTenant("{}");
        stated = "?tenant_id=" + admin.get(tenant).ok().get("tenant_id").textValue();
    }

    @Test
    void itIsServedUntilThatTenantIsDeleted() {
        admin.post(tenant + "/events" + stated, LINK).ok();
        admin.get(tenant + "/resolve" + stated + "&identifier=login:ada").ok();
        admin.send("PUT", tenant + stated, "{}").ok();
        admin.send("DELETE", deletion(), "").ok();

        assertAllAreRefused();
        assertThat(admin.get(tenant).status()).isEqualTo(404);

        admin.send("PUT", tenant, "{}").ok();
        admin.post(tenant + "/events", LINK).ok();
        admin.get(tenant + "/resolve?identifier=login:ada").ok();
        var before = admin.get(tenant).ok();

        assertAllAreRefused();
        assertThat(admin.get(tenant).ok().get("position")).isEqualTo(before.get("position"));
        assertThat(admin.get(tenant + "/keys").ok().get("keys")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/tenants/t/events", "/v1/events"})
    void norDoesOneWhoseKeyWasRevokedBeforeItsTenantWasFound(String path) throws IOException {
        try (var node = new StandInNode()) {
            node.knowKeysOfEachScope();
            node.returns.put("isRevoked", true);

            assertThat(node.client("write")
                            .post(path, LINK.replace("{", "{\"tenant\":\"t\","))
                            .status())
                    .isEqualTo(401);
        }
    }

    private void assertAllAreRefused() {
        assertThat(List.of(
                        admin.get(tenant + stated),
                        admin.get(tenant + "/resolve" + stated + "&identifier=login:ada&at_least=0"),
                        admin.get(tenant + "/export" + stated),
                        admin.get(tenant + "/changes" + stated),
                        admin.get(tenant + "/keys" + stated),
                        admin.post(tenant + "/events" + stated, ERASURE),
                        admin.post(tenant + "/keys" + stated, "{\"scope\":\"read\"}"),
                        admin.send("PUT", tenant + stated, "{\"auto_repair\":false}"),
                        admin.send("PUT", tenant + "/quota" + stated, "{\"identifiers\":1}"),
                        admin.send("DELETE", deletion(), "")))
                .allSatisfy(answer -> {
                    assertThat(answer.status()).isEqualTo(410);
                    assertThat(answer.body()).contains("tenant_deleted");
                });
    }

    private String deletion() {
        return tenant + stated + "&confirm=" + tenant.substring(tenant.lastIndexOf('/') + 1);
    }
}
