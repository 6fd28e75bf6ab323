package io.idgraph.server.stored;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.server.TestClient;
import java.util.List;

/**
 * What release 0.2.0 began to store, in tenants of its own: a chain that grows over many overlapping epochs, which
 * lowers a spread tenant's giant line, and is then cut into twins.
 */
record TwinsStory(Story story) {
    private static final int HALF = 1_050;
    private static final String FIRST = "cookie:chain0";
    private static final String LAST = "cookie:chain" + (2 * HALF - 1);
    private static final String LEFT_END = "cookie:chain" + (HALF - 1);
    private static final String RIGHT_END = "cookie:chain" + HALF;
    private static final long LINE_MOVE_MILLIS = 1_000;

    TwinsStory(TestClient client, String tenant) {
        this(new Story(client, tenant, ""));
    }

    /** Makes a whole tenant and a spread one, and returns their paths. */
    static List<String> tellInNewTenants(TestClient admin, String era) throws InterruptedException {
        String whole = "/v1/tenants/" + era + "-whole-twins";
        String spread = "/v1/tenants/" + era + "-spread-twins";
        admin.send("PUT", whole, "{max_profile_size: 5000}").ok();
        admin.send("PUT", spread, "{max_profile_size: 5000, partitions: 4}").ok();
        new TwinsStory(admin, whole).tell();
        new TwinsStory(admin, spread).tell();
        return List.of(whole, spread);
    }

    void checkSequel() {
        assertThat(story.members(FIRST)).hasSize(HALF);
        assertThat(story.members(LAST)).hasSize(HALF + 1);
        assertThat(story.statuses(Story.link(20, LEFT_END, RIGHT_END), Story.link(21, LEFT_END, RIGHT_END)))
                .containsExactly("stale", "applied");
        assertThat(story.members(FIRST)).hasSize(2 * HALF + 1);
    }

    private void tell() throws InterruptedException {
        story.send(Story.chain("chain", 2 * HALF));
        Thread.sleep(LINE_MOVE_MILLIS);
        story.send("{op: 'unlink', id: 'u', ts: 20, identifiers: ['" + LEFT_END + "', '" + RIGHT_END + "']}");
        story.send(Story.link(19, LAST, "cookie:late"));
    }
}
