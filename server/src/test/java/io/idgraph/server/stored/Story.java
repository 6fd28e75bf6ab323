package io.idgraph.server.stored;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.server.TestClient;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Events that leave every kind of state in a tenant, and what must follow from them. Saved directories were written
 * with these events, so add new stories and leave this one as it is.
 *
 * @param era keeps one telling's identifiers apart from another's; it replaces each # in the events
 */
record Story(TestClient client, String tenant, String era) {
    static final String POLICY = "{max_profile_size: 5000, phone_region: 'US', limits: {crm_id: 2}}";

    /** The first is told before the checkpoints, and the second is only in the log. */
    static final List<String> ERAS = List.of("old", "new");

    private static final String UNLINK = "{op: 'unlink', id: 'u', ts: 20, identifiers: ['login:#cy', 'cookie:#sold']}";
    private static final String BLOCK = "{op: 'block', id: 'b', identifiers: ['device:#tablet']}";
    private static final int GIANT = 1_100;
    private static final int LARGE = 100;

    void tell() {
        send(
                link(10, "cookie:#1"),
                link(11, "login:#ada", "device:#k"),
                link(12, "device:#k", "cookie:#1"),
                link(13, "login:#bob", "device:#k"),
                link(14, "login:#cy", "email:#zoë@example.com", "crm_id:#17", "phone:" + phone()),
                link(15, "login:#cy", "cookie:#sold"),
                UNLINK,
                "{op: 'unlink', id: 'early', ts: 20, identifiers: ['cookie:#unseen1', 'cookie:#unseen2']}",
                link(16, "login:#dee", "device:#tablet"),
                BLOCK,
                "{op: 'block', id: 'b', identifiers: ['device:#freed']}",
                "{op: 'unblock', id: 'f', identifiers: ['device:#freed']}");
        send(IntStream.range(0, 21).mapToObj(i -> link(17, "login:#guest" + i, "device:#kiosk")));
        send(chain("giant", GIANT));
        send(chain("large", LARGE));
        send(link(30, "login:#ada", "device:#k"));
    }

    /** Changes nothing. */
    void checkProfiles() {
        assertThat(members("cookie:#1")).isEqualTo(sorted("login:#ada", "device:#k", "cookie:#1"));
        assertThat(members("login:#bob")).isEqualTo(sorted("login:#bob"));
        assertThat(members("crm_id:#17"))
                .isEqualTo(sorted("login:#cy", "email:#zoë@example.com", "crm_id:#17", "phone:+1" + phone()));
        assertThat(members("device:#tablet")).hasSize(1);
        assertThat(members("device:#kiosk")).hasSize(1);
        assertThat(members("cookie:#giant7")).hasSize(GIANT);
        assertThat(members("cookie:#large7")).hasSize(LARGE);
    }

    /** Much of the state shows only in what later events do. */
    void checkSequel() {
        assertThat(statuses(UNLINK, BLOCK)).containsOnly("duplicate");
        assertThat(statuses(link(20, "login:#cy", "cookie:#sold"), link(20, "cookie:#unseen1", "cookie:#unseen2")))
                .containsOnly("stale");
        assertThat(statuses(link(40, "cookie:#2", "device:#tablet"), link(40, "cookie:#2", "device:#kiosk")))
                .containsOnly("held");
        assertThat(statuses(link(21, "login:#cy", "cookie:#sold"), link(40, "cookie:#3", "device:#freed")))
                .containsOnly("applied");
        assertThat(statuses(
                        "{op: 'unlink', id: 'k', ts: 1, identifiers: ['login:#ada', 'device:#k']}",
                        link(30, "login:#ada", "device:#k")))
                .as("the mark that a repeated link raised")
                .containsExactly("applied", "stale");
        send("{op: 'unlink', id: 'g', identifiers: ['cookie:#giant9', 'cookie:#giant10']}");
        assertThat(members("cookie:#giant7")).hasSize(10);
        assertThat(members("cookie:#giant10")).hasSize(GIANT - 10);
    }

    private String phone() {
        return "415555267" + ERAS.indexOf(era);
    }

    static String link(long ts, String... identifiers) {
        return "{ts: " + ts + ", identifiers: ['" + String.join("', '", identifiers) + "']}";
    }

    static Stream<String> chain(String name, int size) {
        return IntStream.range(1, size).mapToObj(i -> link(18, "cookie:#" + name + (i - 1), "cookie:#" + name + i));
    }

    List<String> statuses(String... events) {
        return send(events).findValuesAsText("status");
    }

    JsonNode send(String... events) {
        return send(Stream.of(events));
    }

    JsonNode send(Stream<String> events) {
        JsonNode answer = client.post(
                        tenant + "/events",
                        events.collect(joining(",", "[", "]")).replace("#", era))
                .ok();
        assertThat(answer.findValuesAsText("status")).doesNotContain("refused");
        return answer;
    }

    List<String> members(String identifier) {
        JsonNode profile = client.get(tenant + "/resolve?members=true&identifier=" + identifier.replace("#", era))
                .ok();
        return profile.get("identifiers")
                .valueStream()
                .map(JsonNode::asText)
                .sorted()
                .toList();
    }

    private List<String> sorted(String... identifiers) {
        return Stream.of(identifiers)
                .map(text -> text.replace("#", era))
                .sorted()
                .toList();
    }
}
