package io.idgraph.server.stored;

import static io.idgraph.server.stored.Story.link;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import java.net.http.HttpRequest.BodyPublishers;

/**
 * What release 0.3.0 began to store: floors, suppressions, horizons, ended IDs and deleted tenants. Sweeps and purges go
 * on after the directory is saved, so these tenants' logs are not compared.
 */
record ForgettingStory(TestClient admin, String tenant, Story story) {
    private static final String ENDED_ID = "ended_id";
    private static final String DELETED_AT = "deleted_at";

    ForgettingStory(TestClient admin, String tenant) {
        this(admin, tenant, new Story(admin, tenant, ""));
    }

    /** Makes the tenant, and returns what {@link #checkSequel} needs to know. */
    ObjectNode tell(int partitions) {
        admin.send("PUT", deleted(), "{}").ok();
        JsonNode last = new Story(admin, deleted(), "").send(link(1, "login:dee"));
        String name = deleted().substring(deleted().lastIndexOf('/') + 1);
        admin.send("DELETE", deleted() + "?confirm=" + name, BodyPublishers.noBody())
                .ok();

        admin.send("PUT", tenant, "{partitions: " + partitions + "}").ok();
        story.send(
                link(10, "login:ann", "device:ann"),
                link(10, "login:bob", "device:bob"),
                link(10, "login:cy", "device:cy", "cookie:cy"));
        JsonNode id = admin.get(tenant + "/resolve?identifier=login:ann").ok().get("profile_id");
        story.send(
                "{op: 'erase', id: 'a', ts: 20, identifiers: ['login:ann']}",
                "{op: 'erase', id: 'b', ts: 20, suppress: true, identifiers: ['login:bob']}");
        admin.send("PUT", tenant, "{expire_after_days: {cookie: 30}}").ok();
        TestCluster.await(() -> story.members("login:cy").size() == 2);
        return JsonNodeFactory.instance
                .objectNode()
                .put(ENDED_ID, id.asText())
                .put(DELETED_AT, last.at("/results/0/position").asLong());
    }

    void checkSequel(JsonNode facts) {
        admin.get(tenant + "/profiles/" + facts.get(ENDED_ID).asText()).fails(410, "gone");
        assertThat(story.members("login:cy")).containsExactly("device:cy", "login:cy");
        assertThat(story.statuses(
                        link(20, "login:ann", "device:ann"),
                        link(21, "login:ann"),
                        link(21, "login:bob"),
                        link(10, "cookie:cy")))
                .containsExactly("erased", "applied", "erased", "expired");
    }

    void checkDeletion(JsonNode facts) {
        admin.get(deleted()).fails(404, "unknown_tenant");
        assertThat(admin.send("PUT", deleted(), "{}").ok().get("position").asLong())
                .isGreaterThan(facts.get(DELETED_AT).asLong());
    }

    private String deleted() {
        return tenant + "-deleted";
    }
}
