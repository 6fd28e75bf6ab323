package io.idgraph.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import io.idgraph.simulated.Mutator;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Damages the bodies and parameters of real calls. Whatever a client sends, the answer is never a server's error. */
@ExtendWith(TestCluster.Shared.class)
class RequestFuzzTest {
    private static final int ROUNDS = 40 * Mutator.EFFORT;
    private static final String EVENTS = """
            {"ts": "2026-01-01T00:00:00Z", "identifiers": ["login:a", "email:zoë@example.com", "device:k"]}
            {"ts": 2, "identifiers": ["login:b", "device:k", "phone:(415) 555-2671", "crm_id:00ff"]}
            {"op": "block", "id": 7, "identifiers": ["cookie:1", "cookie:2"]}
            """;
    private static final String ERASURES = """
        {"ts": 3, "identifiers": ["login:gone", "email:gone@example.com", "device:k"]}
        {"op": "erase", "id": "e", "ts": 4, "identifiers": ["login:gone"], "scope": "identifier", "suppress": true}
        {"op": "unsuppress", "id": "s", "identifiers": ["login:gone"]}
        """;
    private static final String SEGMENT = """
            {"writeKey": "k", "context": {"traits": {"email": "a@x.org"}}, "batch": [{"type": "identify", "userId": 4,
             "context": {"externalIds": [{"collection": "users", "type": "crm", "id": "1"}]}, "timestamp": 5}]}""";

    private final Mutator mutator = new Mutator(new SplittableRandom(1));
    private final TestCluster cluster;
    private final TestClient admin;
    private final TestClient writer;
    private final String tenant;

    RequestFuzzTest(TestCluster cluster) {
        this.cluster = cluster;
        admin = cluster.admin();
        tenant = cluster.newTenant("{phone_region: 'US', partitions: 2}");
        writer = cluster.client(cluster.newKey(tenant, "write"));
        admin.send("POST", tenant + "/events", BodyPublishers.ofString(EVENTS)).ok();
    }

    @Test
    void bodies() throws IOException {
        for (int i = 0; i < ROUNDS; i++) {
            send(admin, "POST", tenant + "/events", EVENTS.getBytes(UTF_8));
            send(
                    admin,
                    "POST",
                    tenant + "/events",
                    TestClient.gzip(EVENTS.getBytes(UTF_8)),
                    "Content-Encoding",
                    "gzip");
            send(writer, "POST", "/v1/batch", SEGMENT.getBytes(UTF_8));
            send(
                    admin,
                    "POST",
                    tenant + "/resolve",
                    json("{identifiers: ['login:a', 'x:1'], members: true, at_least: 0}"));
            send(admin, "PUT", tenant, json("{max_profile_size: 50, limits: {a: 1, b: null}, weak_types: ['c']}"));
            send(admin, "POST", "/v1/cluster/accept-loss", json("{gone: ['far-1', 'far-2']}"));
        }
    }

    @Test
    @Tag("long")
    void bodiesThatForgetOrFollow() {
        String forgetful = cluster.newTenant("{partitions: 2}");
        String name = forgetful.substring(forgetful.lastIndexOf('/') + 1);
        for (int i = 0; i < ROUNDS; i++) {
            send(admin, "POST", forgetful + "/events", ERASURES.getBytes(UTF_8));
            send(admin, "PUT", forgetful, json("{expire_after_days: {cookie: 180, x: null}, purge_after_hours: 168}"));
            send(admin, "POST", "/v1/changes", json("{after: {" + name + ": 1, other: 0}, limit: 10, wait: null}"));
        }
    }

    @Test
    void parameters() {
        String heldCursor =
                admin.get(tenant + "/held?limit=1").ok().get("cursor").asText();
        String blockedCursor =
                admin.get(tenant + "/blocked?limit=1").ok().get("cursor").asText();
        String id = admin.get(tenant + "/resolve?identifier=login:a")
                .ok()
                .get("profile_id")
                .asText();
        for (int i = 0; i < ROUNDS; i++) {
            for (String call : List.of(
                    "/resolve?identifier=" + damaged("phone:(415) 555-2671"),
                    "/explain?from=login:a&to=" + damaged("email:zoë@example.com"),
                    "/profiles/" + damaged(id),
                    "/held?cursor=" + damaged(heldCursor),
                    "/held?identifier=device:k&cursor=" + damaged(heldCursor),
                    "/blocked?cursor=" + damaged(blockedCursor),
                    "/log?after=" + damaged("9223372036854775807"),
                    "/log?effective=" + damaged("true"),
                    "/subject?identifier=" + damaged("device:k"),
                    "/changes?limit=" + damaged("1000"))) {
                assertThat(admin.get(tenant + call).status()).as(call).isLessThan(500);
            }
            String rejoin = "/rejoin?identifier=device:k&cursor=" + damaged("claimed:" + heldCursor);
            assertThat(admin.post(tenant + rejoin, "").status()).as(rejoin).isLessThan(500);
        }
    }

    private void send(TestClient client, String method, String path, byte[] sound, String... headers) {
        byte[] body = mutator.mutate(sound);
        TestClient.Reply reply = client.send(method, path, BodyPublishers.ofByteArray(body), headers);
        assertThat(reply.status()).as(new String(body, UTF_8)).isLessThan(500);
        assertThat(reply.json().isObject()).isTrue();
    }

    private String damaged(String value) {
        return URLEncoder.encode(new String(mutator.mutate(value.getBytes(UTF_8)), ISO_8859_1), ISO_8859_1);
    }

    private static byte[] json(String text) {
        return TestClient.json(text).toString().getBytes(UTF_8);
    }
}
