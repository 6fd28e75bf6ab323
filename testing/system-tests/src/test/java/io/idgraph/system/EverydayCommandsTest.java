package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.client.Keys;
import io.idgraph.client.Request;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(SharedCluster.class)
class EverydayCommandsTest {
    @Test
    void sendsAndResolvesAcrossTenants(@TempDir Path folder) throws IOException {
        run("tenant create across-a").succeeded();
        run("tenant create across-b").succeeded();
        Path events = Files.writeString(folder.resolve("events.jsonl"), """
        {"tenant": "across-a", "ts": 1767225600000, "identifiers": ["login:ada", "cookie:c1"]}
        {"tenant": "across-b", "ts": 1767225600000, "identifiers": ["login:ada"]}
        """);

        run("send-across " + events).succeeded();

        assertThat(run("resolve-across across-a/login:ada across-b/login:ada")
                        .json()
                        .findValuesAsText("size"))
                .containsExactly("2", "1");
        Files.writeString(events, "{\"tenant\": \"across-c\", \"ts\": 1, \"identifiers\": [\"login:ada\"]}");
        assertThat(run("send-across " + events).exitCode()).isEqualTo(Exit.REFUSED);
    }

    @Test
    void comparesReplicas() {
        run("tenant create compared").succeeded();

        assertThat(run("compare").succeeded().out()).containsPattern("replicas of (\\d+) of \\1 shards are equal");
    }

    @Test
    void createsATenantAndChangesItsPolicy() throws IOException {
        run("tenant create policy --limit email=2 --phone-region DE").succeeded();
        run("tenant policy policy --limit phone=none --weak-types= --auto-repair false")
                .succeeded();

        JsonNode shown = run("tenant show policy").json();
        assertThat(shown.get("limits").properties())
                .extracting(limit -> limit.getKey() + "=" + limit.getValue())
                .containsExactlyInAnyOrder("login=1", "email=2");
        assertThat(shown.get("weak_types")).isEmpty();
        assertThat(shown.get("auto_repair").asBoolean(true)).isFalse();
        assertThat(run("tenant policy mistyped --partitions 2").exitCode()).isEqualTo(Exit.FAILED);
        assertThat(run("tenant list").out()).contains("policy").doesNotContain("mistyped");
    }

    @Test
    void recoverSendsAPolicy() {
        run("tenant create sound").succeeded();

        assertThat(run("tenant recover sound --discard --limit email=2").err()).contains("not set aside");
        assertThat(run("tenant recover sound --discard --limit email=0").err()).contains("limit");
    }

    @Test
    void linksHoldsExplainsAndRetracts(@TempDir Path directory) throws IOException {
        SharedCluster.newTenant("day", Map.of("auto_repair", false));
        assertThat(status("link -t day login:zoë+1&x device:k")).isEqualTo("applied");
        assertThat(status("link -t day login:bob device:k")).isEqualTo("held");
        assertThat(run("held -t day login:bob").json().at("/held/0/reason").asText())
                .isEqualTo("type_limit");
        assertThat(status("retry -t day login:bob device:k")).isEqualTo("held");
        assertThat(status("release -t day login:bob device:k")).isEqualTo("applied");
        assertThat(run("explain -t day login:zoë+1&x login:bob").json().get("path"))
                .extracting(JsonNode::asText)
                .containsExactly("login:zoë+1&x", "device:k", "login:bob");
        String id = run("resolve -t day login:bob").json().get("profile_id").asText();
        assertThat(run("profile -t day --members " + id).json().get("identifiers"))
                .hasSize(3);

        assertThat(status("unlink -t day --id one login:bob device:k")).isEqualTo("applied");
        assertThat(status("unlink -t day --id one login:bob device:k")).isEqualTo("duplicate");
        assertThat(status("block -t day device:k")).isEqualTo("applied");
        assertThat(run("blocked -t day").out()).contains("device:k");
        assertThat(status("unblock -t day device:k")).isEqualTo("applied");
        assertThat(run("link -t day login:null").exitCode()).isEqualTo(Exit.REFUSED);

        assertThat(run("resolve -t day login:bob login:nobody")
                        .json()
                        .at("/profiles/1")
                        .isNull())
                .isTrue();
        assertThat(run("log -t day --limit 2").succeeded().out()).hasLineCount(2);
        assertThat(run("changes -t day").succeeded().out()).contains("created", "merged", "split");
        assertThat(run("hotspots -t day").json()).isNotEmpty();
        assertThat(run("tenant stats day")
                        .json()
                        .at("/identifiers_by_type/login")
                        .asInt())
                .isEqualTo(2);
        assertThat(run("activity").json().get("nodes")).isNotEmpty();
        assertThat(run("refusals -t day").json()).isNotEmpty();
        run("export -t day -o " + directory.resolve("all.jsonl")).succeeded();
        assertThat(Files.readAllLines(directory.resolve("all.jsonl"))).hasSize(1 + 3);
    }

    @Test
    void aLinkThatIsRepeatedByItsIdNeverUndoesAnUnlink() throws IOException {
        SharedCluster.newTenant("again", Map.of());
        Run untimed = run("link -t again --id e1 login:a cookie:b");
        assertThat(untimed.exitCode()).isNotEqualTo(Exit.OK);
        assertThat(untimed.err()).contains("--ts");

        String link = "link -t again --id e1 --ts 2026-01-31T09:30:00Z --confirmed login:a cookie:b";
        assertThat(status(link)).isEqualTo("applied");
        assertThat(status("unlink -t again login:a cookie:b")).isEqualTo("applied");
        assertThat(status(link)).isEqualTo("stale");
        assertThat(run("log -t again").succeeded().out()).contains("\"confirmed\":true");
    }

    @Test
    void oneCommandUndoesABlockThatInventedLoginsProvoked() throws IOException {
        SharedCluster.newTenant("victim", Map.of("auto_repair", false));
        String email = "email:ada@example.com";
        status("link -t victim --ts 2026-01-02T00:00:00Z login:ada email:first@example.com cookie:c");
        status("link -t victim --ts 2026-01-02T00:00:00Z --confirmed login:ada " + email);
        status("block -t victim " + email);
        status("link -t victim --ts 2026-01-01T00:00:00Z login:aaa " + email);
        status("link -t victim --ts 2026-01-03T00:00:00Z cookie:meanwhile " + email);

        JsonNode result = run("unblock -t victim --rejoin " + email).json();

        assertThat(List.of(
                        result.get("rejoined").asInt(),
                        result.get("not_rejoined").asInt()))
                .containsExactly(2, 1);
        assertThat(run("resolve -t victim --members " + email).json().get("identifiers"))
                .extracting(JsonNode::asText)
                .containsExactlyInAnyOrder(
                        "login:ada", "email:first@example.com", email, "cookie:c", "cookie:meanwhile");
    }

    @Test
    void aRejoinOnlyRetriesSoItUndoesNoRetractionAndBringsBackWhatALinkLeavesOut() throws IOException {
        SharedCluster.newTenant("odd", Map.of("auto_repair", false));
        status("release -t odd login:ada cookie:%22quoted%22");
        status("block -t odd login:ada");

        run("unblock -t odd --rejoin login:ada").succeeded();

        assertThat(run("resolve -t odd login:ada").json().get("size").asInt()).isEqualTo(2);
        JsonNode log = SharedCluster.cluster().client().tenant("odd").call(Request.get("log"));
        assertThat(log.findValuesAsText("op")).containsExactly("policy", "release", "block", "unblock", "retry");
    }

    @Test
    void aRejoinLeavesAloneWhatAnotherBlockCut() throws IOException {
        SharedCluster.newTenant("parted", Map.of("auto_repair", false));
        String ticket = "unblock -t parted --rejoin --id ticket device:tablet";
        status("link -t parted login:ada device:tablet");
        status("block -t parted device:tablet");
        run(ticket).succeeded();
        status("block -t parted device:tablet");
        status("unblock -t parted device:tablet");

        assertThat(run(ticket).err()).contains("nothing is rejoined");
        status("block -t parted login:ada");
        run("unblock -t parted --rejoin login:ada").succeeded();

        assertThat(run("resolve -t parted login:ada").json().get("size").asInt())
                .isOne();
    }

    @Test
    void weakJoinsIsSetByAnOptionAndShownByTheClient() throws IOException {
        Tenant tenant = SharedCluster.newTenant("joins", Map.of());

        run("tenant policy joins --weak-joins any").succeeded();

        assertThat(tenant.put(Map.of()).weakJoins()).isEqualTo("any");
        assertThat(tenant.put(Map.of()).notices()).isEmpty();
        assertThat(run("tenant policy joins --weak-joins all").err()).contains("weak_joins must be");
    }

    @Test
    void theClientReadsStatsAndActivity() throws IOException {
        Tenant tenant = SharedCluster.newTenant("counted", Map.of());
        run("link -t counted login:ada cookie:c1").succeeded();

        assertThat(tenant.stats().identifiersByType()).isEqualTo(Map.of("cookie", 1L, "login", 1L));
        assertThat(tenant.stats().profilesBySize()).isEqualTo(Map.of(2, 1L));
        assertThat(SharedCluster.client().activity().nodes().values())
                .anyMatch(node -> node.eventsSaved() > 0 && node.limitBytes() > 0);
    }

    @Test
    void finalizeNamesTheTenantsThatAllowIntroductions() throws IOException {
        assertThat(SharedCluster.newTenant("a-holding", Map.of()).info().weakJoins())
                .isEqualTo("none");
        SharedCluster.newTenant("a-guessing", Map.of("weak_joins", "first"));

        assertThat(run("upgrade finalize").succeeded().out())
                .containsPattern("Tenants with weak_joins first: [1-9][0-9]* \\(.*a-guessing")
                .containsPattern("idgraph tenant policy \\S+ --weak-joins none")
                .doesNotContain("a-holding");
    }

    @Test
    void aWriteKeyLinksAndDoesNothingElse() throws IOException {
        SharedCluster.newTenant("keyed", Map.of());
        JsonNode made = run("keys create -t keyed --scope write").json();
        String withKey = " -t keyed --key=" + made.get("key").asText();
        String keyId = made.get("key_id").asText();

        assertThat(status("link login:a" + withKey)).isEqualTo("saved");
        assertThat(run("resolve login:a" + withKey).exitCode()).isEqualTo(Exit.FAILED);
        assertThat(run("keys list -t keyed").out()).contains(keyId);
        run("keys revoke -t keyed " + keyId).succeeded();
        assertThat(run("keys list -t keyed").succeeded().out()).doesNotContain(keyId);
    }

    @Test
    void showsTheCluster() {
        assertThat(run("status").succeeded().out())
                .containsPattern("node-2 +up")
                .contains("each with a leader");
    }

    @Test
    void keepsTheLocalAdminKeyFromOtherAddresses() {
        String sameNodeByAnotherName =
                "http://localhost:" + SharedCluster.cluster().url(0).getPort();

        assertThat(run("status --url " + sameNodeByAnotherName).err()).contains("give a key");
    }

    private static String status(String command) throws IOException {
        return run(command).json().get("status").asText();
    }

    private static Run run(String command) {
        return Run.onSharedCluster(command.split(" ", -1));
    }

    @Test
    void keysForEveryTenantAreManagedByCommandAndByTheClient() throws IOException {
        Keys keys = SharedCluster.cluster().client().keys();
        Keys.Key made = keys.create("resolve", "from Java");
        String id = Run.onSharedCluster("keys", "create", "--all-tenants", "--scope", "metrics", "--name", "scraper")
                .json()
                .get("key_id")
                .asText();

        assertThat(keys.list()).extracting(Keys.Key::name).contains("from Java", "scraper");
        keys.revoke(id);
        Run.onSharedCluster("keys", "revoke", "--all-tenants", made.keyId()).succeeded();

        assertThat(Run.onSharedCluster("keys", "list", "--all-tenants")
                        .succeeded()
                        .out())
                .doesNotContain(id, made.keyId());
        assertThat(Run.onSharedCluster("keys", "list").err()).contains("either --tenant or --all-tenants");
    }
}
