package io.idgraph.server.stored;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import java.util.List;

/** What release 0.5.0 began to store, in tenants of its own: deletions, quotas, horizons, floors and suppressions. */
record ForgettingStory(TestClient admin, String tenant) {
    private static final long LONG_AGO = 1_600_000_000_000L;

    /** Makes a whole tenant and a spread one, and returns their paths. */
    static List<String> tellInNewTenants(TestClient admin, String era) {
        return List.of(tellIn(admin, era + "-whole-forgetting", 1), tellIn(admin, era + "-spread-forgetting", 4));
    }

    void checkSequel() {
        JsonNode info = admin.get(tenant).ok();
        assertThat(info.at("/quota/lookups_per_second").asInt()).isEqualTo(50_000);
        assertThat(info.at("/expire_after_days/cookie").asInt()).isEqualTo(30);
        assertThat(admin.get(tenant + "/export").body())
                .contains("login:kept", "device:kept")
                .doesNotContain("deleted", "erased", "suppressed", "expired");
        assertThat(story().statuses(
                                link(0, "cookie:expired", "cookie:expired2"),
                                link(0, "login:the-erased-one", "device:the-erased-one"),
                                link(2, "login:the-erased-one", "device:the-erased-one"),
                                link(2, "login:the-suppressed-one", "device:the-suppressed-one")))
                .containsExactly("expired", "erased", "applied", "erased");
    }

    private static String tellIn(TestClient admin, String name, int partitions) {
        String tenant = "/v1/tenants/" + name;
        var story = new ForgettingStory(admin, tenant);
        admin.send("PUT", tenant, "{}").ok();
        story.story().send(link(0, "login:the-deleted-one", "device:the-deleted-one"));
        admin.send("DELETE", tenant + "?confirm=" + name, "{}").ok();
        admin.send("PUT", tenant, "{partitions: " + partitions + "}").ok();
        story.tell();
        return tenant;
    }

    private void tell() {
        story().send(link(0, "login:kept", "device:kept"));
        story().send(link(0, "login:kept", "cookie:expired"));
        for (String person : List.of("erased", "suppressed")) {
            story().send(link(0, "login:the-" + person + "-one", "device:the-" + person + "-one"));
            story().send("{op: 'erase', id: 'e%d', ts: %d, identifiers: ['login:the-%s-one'], suppress: %b}"
                    .formatted(person.length(), LONG_AGO + 1, person, person.equals("suppressed")));
        }
        admin.send("PUT", tenant + "/quota", "{lookups_per_second: 50000}").ok();
        admin.send("PUT", tenant, "{expire_after_days: {cookie: 30}}").ok();
        TestCluster.await(() -> story().members("login:kept").size() == 2);
    }

    private Story story() {
        return new Story(admin, tenant, "");
    }

    private static String link(long millisLater, String one, String other) {
        return Story.link(LONG_AGO + millisLater, one, other);
    }
}
