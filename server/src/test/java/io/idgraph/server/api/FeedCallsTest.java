package io.idgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The changes of one tenant and of many, as a client sees them. */
@ExtendWith(TestCluster.Shared.class)
class FeedCallsTest {
    private final TestCluster cluster;
    private final TestClient admin;
    private long clock = 1_700_000_000_000L;

    FeedCallsTest(TestCluster cluster) {
        this.cluster = cluster;
        admin = cluster.admin();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aMirrorKnowsWhereEveryIdLeads(int partitions) {
        String tenant = cluster.newTenant("{partitions:" + partitions + "}");
        var random = new SplittableRandom(partitions);
        List<String> forms = List.of("'login:u%d'", "'email:e%d@example.com'", "'cookie:c%d'", "'device:d%d'");
        List<String> events = new ArrayList<>();
        for (int i = 0; i < 1_500; i++) {
            int person = random.nextInt(40);
            int form = random.nextInt(4);
            String pair = forms.get(form).formatted(person) + ","
                    + forms.get((form + 1) % 4).formatted(person);
            String op = switch (random.nextInt(12)) {
                case 0 -> "op:'erase',scope:'identifier',";
                case 1, 2, 3 -> "op:'unlink',";
                default -> "";
            };
            events.add("{%sid:'e%d',ts:%d,identifiers:[%s]}".formatted(op, i, clock++, pair));
        }
        // All in one request would take a third of its time limit, on a busy machine.
        for (int from = 0; from < events.size(); from += 100) {
            admin.post(tenant + "/events", events.subList(from, from + 100).toString())
                    .ok();
        }

        Map<String, String> exported = new HashMap<>();
        List<JsonNode> lines = admin.get(tenant + "/export")
                .body()
                .lines()
                .map(TestClient::json)
                .toList();
        for (JsonNode profile : lines.subList(1, lines.size())) {
            profile.get("former_ids")
                    .forEach(id ->
                            exported.put(id.asText(), profile.get("profile_id").asText()));
        }
        Map<String, String> mirrored = new HashMap<>();
        for (JsonNode change : admin.get(tenant + "/changes?limit=10000").ok().get("changes")) {
            if (change.get("position").asLong() <= lines.getFirst().get("as_of").asLong()) {
                follow(change, mirrored);
            }
        }

        assertThat(mirrored).containsValue(null);
        mirrored.forEach((id, target) -> {
            if (target == null) {
                admin.get(tenant + "/profiles/" + id).fails(410, "profile_ended");
            }
        });
        mirrored.values().removeIf(Objects::isNull);
        assertThat(mirrored).hasSizeGreaterThan(20).isEqualTo(exported);
    }

    @Test
    void asOfPassesRepeatsOnlyOnTheLastPage() {
        String tenant = cluster.newTenant("{}");
        long first = link(tenant, "a");
        link(tenant, "b");
        long repeat = link(tenant, "b");

        JsonNode cut = admin.get(tenant + "/changes?limit=1").ok();
        JsonNode last = admin.get(
                        tenant + "/changes?cursor=" + cut.get("cursor").asText())
                .ok();
        long later = link(tenant, "b");
        JsonNode empty = admin.get(
                        tenant + "/changes?cursor=" + last.get("cursor").asText())
                .ok();

        assertThat(Stream.of(cut, last, empty))
                .map(page -> page.get("as_of").asLong())
                .containsExactly(first, repeat, later);
        assertThat(empty.get("changes")).isEmpty();
    }

    @Test
    void eachTenantHasThePageOrErrorOfItsOwnCall() {
        List<String> tenants =
                Stream.of("{}", "{partitions:3}", "{}").map(cluster::newTenant).toList();
        String ahead = cluster.newTenant("{}");
        String forked = cluster.newTenant("{}");
        link(tenants.get(0), "a");
        link(tenants.get(1), "b");

        JsonNode answer = admin.post(
                        "/v1/changes",
                        "{after:{'%s':0,'%s':0,'%s':0,'%s':99,'%s':'c1-00000000000000ff',nobody:0}}"
                                .formatted(
                                        name(tenants.get(0)),
                                        name(tenants.get(1)),
                                        name(tenants.get(2)),
                                        name(ahead),
                                        name(forked)))
                .ok()
                .get("tenants");

        for (String tenant : tenants) {
            assertThat(answer.get(name(tenant)))
                    .isEqualTo(admin.get(tenant + "/changes").ok());
        }
        assertThat(answer.findValuesAsText("error")).containsExactly("position_ahead", "gone", "unknown_tenant");
    }

    @Test
    void aWaitEndsWithOnlyTheTenantThatChanged() {
        String idle = cluster.newTenant("{}");
        String busy = cluster.newTenant("{}");
        String body = "{after:{'" + name(idle) + "':0,'" + name(busy) + "':0},wait:%d}";
        var waiting = CompletableFuture.supplyAsync(() -> admin.post("/v1/changes", body.formatted(30)));

        assertThat(admin.post("/v1/changes", body.formatted(1)).ok().get("tenants"))
                .hasSize(2);
        long position = link(busy, "a");

        JsonNode answer = waiting.join().ok().get("tenants");
        assertThat(answer).hasSize(1);
        assertThat(answer.at("/" + name(busy) + "/changes/0/position").asLong()).isEqualTo(position);
    }

    @Test
    void aKeySeesOnlyItsTenantAndNothingAfterItsRevocation() {
        String own = cluster.newTenant("{}");
        String other = cluster.newTenant("{}");
        link(other, "a");
        TestClient reader = cluster.client(cluster.newKey(own, "read"));
        String body = "{after:{'%s':0},wait:%d}";
        var waiting = CompletableFuture.supplyAsync(() -> reader.post("/v1/changes", body.formatted(name(own), 30)));

        assertThat(reader.post("/v1/changes", body.formatted(name(other), 30))
                        .ok()
                        .findValuesAsText("error"))
                .containsExactly("unknown_tenant");
        reader.post("/v1/changes", body.formatted(name(own), 1)).ok();
        admin.send(
                        "DELETE",
                        own + "/keys/"
                                + admin.get(own + "/keys")
                                        .ok()
                                        .findValue("key_id")
                                        .asText(),
                        "")
                .ok();
        link(own, "later");

        waiting.join().fails(401, "unauthorized");
    }

    @Test
    void aDeletionEndsAWaitAndTheNamesNextTenantRefusesTheOldPosition() {
        String tenant = cluster.newTenant("{}");
        String body = "{after:{'%s':%d},wait:30}".formatted(name(tenant), link(tenant, "a"));
        var waiting = CompletableFuture.supplyAsync(() -> admin.post("/v1/changes", body));

        admin.send("DELETE", tenant + "?confirm=" + name(tenant), "").ok();

        assertThat(waiting.join().ok().findValuesAsText("error")).containsExactly("unknown_tenant");
        admin.send("PUT", tenant, "{}").ok();
        assertThat(admin.post("/v1/changes", body).ok().findValuesAsText("error"))
                .containsExactly("gone");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{}",
                "[]",
                "{after:[]}",
                "{after:{t:-1}}",
                "{after:{t:1.5}}",
                "{after:{t:'x'}}",
                "{after:{t:null}}",
                "{after:{t:99999999999999999999}}",
                "{after:{},wiat:1}",
                "{after:{},limit:0}"
            })
    void aMalformedBodyIsRefused(String body) {
        admin.post("/v1/changes", body).fails(400, "malformed");
    }

    private static void follow(JsonNode change, Map<String, String> leadsTo) {
        if (change.get("kind").asText().equals("merged")) {
            String survivor = change.at("/to/0").asText();
            for (JsonNode id : change.get("from")) {
                leadsTo.replaceAll((_, target) -> id.asText().equals(target) ? survivor : target);
                leadsTo.put(id.asText(), survivor);
            }
            leadsTo.remove(survivor);
        }
        change.path("redirects").forEachEntry((id, target) -> leadsTo.put(id, target.textValue()));
    }

    private long link(String tenant, String login) {
        return admin.post(tenant + "/events", "{ts:%d,identifiers:['login:%s']}".formatted(clock++, login))
                .ok()
                .at("/results/0/position")
                .asLong();
    }

    private static String name(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }
}
