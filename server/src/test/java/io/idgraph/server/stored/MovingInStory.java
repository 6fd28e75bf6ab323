package io.idgraph.server.stored;

import static io.idgraph.server.stored.Story.link;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;

/** What release 0.6.0 began to store, in tenants of its own: aliases, keys that see only some types, and the audit. */
record MovingInStory(TestCluster cluster, String name) {
    private static final String KEYS_BY_TENANT = "moving_in_keys";

    /** Makes a whole tenant and a spread one. */
    static void tellInNewTenants(TestCluster cluster, String era, ObjectNode facts) {
        for (int partitions : new int[] {1, 4}) {
            String name = era + "-moving-in-" + partitions;
            facts.withObject(KEYS_BY_TENANT).put(name, new MovingInStory(cluster, name).tell(partitions));
        }
    }

    static void checkSequels(TestCluster cluster, JsonNode facts) {
        facts.path(KEYS_BY_TENANT)
                .forEachEntry((name, key) -> new MovingInStory(cluster, name).checkSequel(key.asText()));
    }

    /** The audit is in the nodes' directories, and not in the archive. */
    static void checkAudits(TestCluster cluster, JsonNode facts) {
        facts.path(KEYS_BY_TENANT)
                .forEachEntry((name, _) -> assertThat(cluster.admin()
                                .get("/v1/audit?tenant=" + name)
                                .ok()
                                .findValuesAsText("action"))
                        .containsOnlyOnce("erase"));
    }

    /** Returns a key that sees only devices. */
    private String tell(int partitions) {
        cluster.admin()
                .send("PUT", tenant(), "{alias_types: ['legacy'], partitions: " + partitions + "}")
                .ok();
        story().send(
                        link(10, "login:ann", "device:a", "email:ann@shop.org", "legacy:1"),
                        link(10, "login:bob", "device:b"));
        story().send(link(11, "login:bob", "legacy:1"), link(11, "login:cy", "legacy:3"));
        story().send("{op: 'erase', id: 'e', ts: 12, identifiers: ['login:cy']}");
        return cluster.admin()
                .post(tenant() + "/keys", "{scope: 'resolve', types: ['device']}")
                .ok()
                .get("key")
                .asText();
    }

    private void checkSequel(String key) {
        assertThat(story().members("legacy:1"))
                .containsExactly("device:a", "email:ann@shop.org", "legacy:1", "login:ann");
        assertThat(cluster.admin().get(tenant() + "/held").body()).contains("alias_taken");
        assertThat(story().statuses(link(13, "device:b", "legacy:1"), link(11, "login:cy", "legacy:3")))
                .containsExactly("held", "erased");

        TestClient bidder = cluster.client(key);
        String lookup = tenant() + "/resolve?identifier=legacy:1&types=";
        assertThat(bidder.get(lookup + "device").body()).contains("device:a");
        assertThat(bidder.get(lookup + "email").status()).isEqualTo(403);
    }

    private String tenant() {
        return "/v1/tenants/" + name;
    }

    private Story story() {
        return new Story(cluster.admin(), tenant(), "");
    }
}
