package io.idgraph.server.api;

import static io.idgraph.server.TestClient.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Tries every call of the OpenAPI description with every kind of key, against the access that it promises. */
@ExtendWith(TestCluster.Shared.class)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AccessTest {
    private final TestCluster cluster;
    private final String tenant;
    private final String otherTenant;
    private final Map<String, String> keys;

    /** One call, with the keys that may make it. */
    record Operation(String method, String path, List<String> keys) {}

    AccessTest(TestCluster cluster) {
        this.cluster = cluster;
        this.tenant = cluster.newTenant("{}");
        this.otherTenant = cluster.newTenant("{}");
        this.keys = new HashMap<>(Map.of(
                "write", cluster.newKey(tenant, "write"),
                "read", cluster.newKey(tenant, "read"),
                "admin", cluster.newKey(tenant, "admin"),
                "resolve", cluster.newKey(tenant, "resolve"),
                "metrics", keyForEveryTenant("metrics"),
                "every-write", keyForEveryTenant("write"),
                "every-resolve", keyForEveryTenant("resolve"),
                "every-read", keyForEveryTenant("read"),
                "every-admin", keyForEveryTenant("admin"),
                "cluster", cluster.admin().key()));
        keys.put("enrich", cluster.newKey(tenant, "enrich"));
    }

    List<Operation> described() {
        List<Operation> operations = new ArrayList<>();
        cluster.client(null)
                .get("/v1/openapi.json")
                .ok()
                .get("paths")
                .forEachEntry((path, methods) ->
                        methods.forEachEntry((method, operation) -> operations.add(new Operation(
                                method.toUpperCase(Locale.ROOT),
                                path,
                                operation
                                        .get("x-keys")
                                        .valueStream()
                                        .map(JsonNode::textValue)
                                        .toList()))));
        return operations;
    }

    @ParameterizedTest
    @MethodSource("described")
    void onlyTheRightKeysAreLetIn(Operation operation) {
        if (operation.keys().contains("none")) {
            assertThat(call(null, operation, tenant).status()).isIn(200, 404);
            return;
        }
        call(null, operation, tenant).fails(401, "unauthorized");
        call("idg_" + "f".repeat(48), operation, tenant).fails(401, "unauthorized");
        keys.forEach((scope, key) -> {
            boolean isSdkCall = operation.keys().equals(List.of("write", "enrich", "admin"));
            if (operation.keys().contains(scope)
                    || (!isSdkCall && operation.keys().contains(scope.replace("every-", "")))) {
                // Some calls are let in, and then find no archive, or no tenant that is set aside.
                assertThat(call(key, operation, tenant).status()).as(scope).isIn(200, 400, 404, 409);
            } else {
                call(key, operation, tenant).fails(403, "forbidden");
            }
        });
        if (operation.path().startsWith(Route.TENANT)) {
            for (String scope : List.of("write", "resolve", "read", "admin")) {
                assertThat(call(keys.get(scope), operation, otherTenant).fails(403, "forbidden"))
                        .isEqualTo(call(keys.get(scope), operation, "/v1/tenants/never-made")
                                .fails(403, "forbidden"));
            }
        }
    }

    @Test
    void aWriteKeySendsOnlyLinksAndSeesAHoldWithoutItsPairs() {
        JsonNode answer =
                cluster.client(keys.get("write")).post(tenant + "/events", """
                [{ts:1, identifiers:['login:a','device:k']}, {ts:1, identifiers:['login:b','device:k']},
                 {op:'unlink', id:'u', identifiers:['login:a','device:k']}]""").ok();

        assertThat(answer.findValuesAsText("status")).containsExactly("saved", "held", "refused");
        assertThat(answer.at("/results/1").fieldNames()).toIterable().containsExactly("status", "position");
        assertThat(answer.at("/results/2/reason").textValue()).isEqualTo("forbidden_op");
        assertThat(cluster.admin().get(tenant).ok().get("held").intValue()).isOne();
    }

    @Test
    void aRevokedKeyStopsWorkingOnEveryNode() {
        JsonNode made =
                cluster.admin().post(otherTenant + "/keys", "{scope:'read'}").ok();
        String key = made.get("key").textValue();
        String id = made.get("key_id").textValue();
        List<TestClient> holders = cluster.adminOfEachNode().stream()
                .map(node -> new TestClient(node.url(), key))
                .toList();
        holders.forEach(
                holder -> assertThat(holder.get("/v1/key").ok().get("scope")).isEqualTo(json("'read'")));
        assertThat(cluster.admin().get(otherTenant + "/keys").body())
                .contains(id)
                .doesNotContain(key);

        cluster.client(keys.get("admin"))
                .send("DELETE", tenant + "/keys/" + id, "")
                .fails(404, "not_found");
        cluster.admin().send("DELETE", otherTenant + "/keys/" + id, "").ok();

        holders.forEach(holder -> holder.get(otherTenant).fails(401, "unauthorized"));
    }

    @Test
    void aResolveKeySeesNoMembers() {
        cluster.admin()
                .post(otherTenant + "/events", "[{ts:1, identifiers:['login:mia','cookie:mias']}]")
                .ok();
        TestClient holder = cluster.client(keys.get("every-resolve"));

        String id = holder.get(otherTenant + "/resolve?identifier=login:mia")
                .ok()
                .get("profile_id")
                .textValue();

        holder.get(otherTenant + "/profiles/" + id).ok();
        holder.get(otherTenant + "/profiles/" + id + "?members=true").fails(403, "forbidden");
        holder.get(otherTenant + "/resolve?identifier=login:mia&members=true").fails(403, "forbidden");
        holder.post(otherTenant + "/resolve", "{identifiers:['login:mia'], members:true}")
                .fails(403, "forbidden");
    }

    @Test
    void noOtherAdminKeyGainsThePowersOfTheClusters() {
        TestClient holder = cluster.client(keys.get("every-admin"));

        holder.send("PUT", "/v1/tenants/not-made-so", "{}").fails(404, "unknown_tenant");
        holder.post(tenant + "/keys", "{scope:'metrics'}").fails(403, "forbidden");
    }

    @Test
    void aKeyForEveryTenantIsListedByNameAndRevokedOnlyAtTheTop() {
        JsonNode made = cluster.admin()
                .post("/v1/keys", "{scope:'read', name:'the mirror'}")
                .ok();
        TestClient holder = cluster.client(made.get("key").textValue());
        String path = "/keys/" + made.get("key_id").textValue();
        holder.get(cluster.newTenant("{}")).ok();
        assertThat(cluster.admin().get("/v1/keys").ok().findValuesAsText("name"))
                .contains("the mirror");

        cluster.admin().send("DELETE", tenant + path, "").fails(404, "not_found");
        cluster.admin().send("DELETE", "/v1" + path, "").ok();

        holder.get(tenant).fails(401, "unauthorized");
    }

    private String keyForEveryTenant(String scope) {
        return cluster.newKey("/v1", scope);
    }

    private TestClient.Reply call(String key, Operation operation, String tenantPath) {
        String path = operation
                .path()
                .replace("/keyed/{key}", "/keyed/" + key)
                .replace(Route.TENANT, tenantPath)
                .replaceAll("\\{\\w+}", "x");
        return cluster.client(key)
                .send(operation.method(), path, operation.method().equals("GET") ? "" : "{}");
    }
}
