package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.idgraph.client.Event;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.Keys;
import io.idgraph.client.LogEntry;
import io.idgraph.client.LogRange;
import io.idgraph.client.Request;
import io.idgraph.client.Tenant;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
class RevertCommandTest {
    private static final long SEEN = 1_700_000_000_000L;
    private static final int PEOPLE = 600;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void oneKeysWrongLinksGoAndAllOthersStay(int partitions) {
        String name = "deploy-" + partitions;
        Tenant tenant = SharedCluster.newTenant(name, Map.of("partitions", partitions));
        Keys.Key key = tenant.keys().create("write", "");
        IntFunction<Event> right = i -> Event.link(SEEN, "login:u" + i, "cookie:c" + i);
        IdgraphClient sender = SharedCluster.clientWith(key);
        send(sender.tenant(name), right);
        send(tenant, i -> Event.link(SEEN, "email:other" + i + "@shop.org", "cookie:o" + i));
        long last = tenant.info().position();
        send(sender.tenant(name), right);
        send(tenant, i -> Event.link(SEEN, "login:u" + i, "cookie:new" + i));
        Set<Set<String>> expected = profiles(tenant);
        IntFunction<Event> wrong = i -> Event.link(SEEN, "login:u" + i, "email:other" + i + "@shop.org");
        send(sender.tenant(name), wrong);
        send(
                sender.tenant(name),
                i -> Event.link(SEEN + 1, "login:u" + i, "cookie:c" + i, "login:u" + (i + 1) % PEOPLE));
        send(tenant, i -> wrong.apply(i).at(SEEN + 2));
        assertThat(profiles(tenant)).hasSize(PEOPLE);

        List<LogEntry> effective = tenant.effectiveLog(last, 10_000);
        LogEntry first = effective.get(PEOPLE);
        assertThat(effective).hasSize(3 * PEOPLE);
        assertThat(effective.getFirst().keyId()).isEqualTo("admin");
        assertThat(first.linked()).containsExactly(List.of("login:u0", "email:other0@shop.org"));
        assertThat(tenant.log(first.position() - 1, 1)).containsExactly(first);
        assertThat(run("log --effective -t " + name + " --after " + last).out()).hasLineCount(3 * PEOPLE);

        String revert = "revert -t " + name + " --from "
                + Instant.ofEpochMilli(effective.getFirst().receivedAt()) + " --to "
                + Instant.ofEpochMilli(effective.getLast().receivedAt()) + " --key-id ";
        assertThat(run(revert + "mistyped").exitCode()).isOne();
        assertThat(run(revert + key.keyId() + " --dry-run").succeeded().out()).hasLineCount(3 * PEOPLE);
        assertThat(profiles(tenant)).hasSize(PEOPLE);
        assertThat(run(revert + key.keyId()).succeeded().out()).contains("1200 held and 600 linked");
        assertThat(run(revert + key.keyId()).succeeded().out()).contains("1800 of them in an earlier run");
        send(sender.tenant(name), wrong);
        assertThat(profiles(tenant)).isEqualTo(expected);
        assertThat(tenant.info().held()).isZero();
    }

    @Test
    void aProfileWithTooManyWeldsWaitsUntilSendersArePaused() {
        Tenant tenant = SharedCluster.newTenant("welded", Map.of());
        IntFunction<String> browser = i -> "cookie:" + i + "~".repeat(480);
        int ofEach = 25;
        tenant.send(IntStream.range(0, 2 * ofEach)
                .mapToObj(i -> Event.link(SEEN, i < ofEach ? "login:ada" : "email:ada@shop.org", browser.apply(i)))
                .toList());
        long wrong = tenant.send(List.of(Event.link(SEEN, "login:ada", "email:ada@shop.org")))
                .getFirst()
                .position();
        tenant.send(IntStream.range(0, ofEach * ofEach)
                .mapToObj(i -> Event.link(SEEN, browser.apply(i / ofEach), browser.apply(ofEach + i % ofEach)))
                .toList());
        String revert = "revert -t welded --from " + wrong + " --to " + wrong;

        Run stopped = run(revert);

        assertThat(stopped.exitCode()).isOne();
        assertThat(stopped.err()).contains("login:ada", "--senders-paused");
        assertThatIllegalStateException()
                .isThrownBy(() -> tenant.revert(tenant.planRevert(LogRange.ofPositions(wrong, wrong))));
        assertThat(profiles(tenant)).hasSize(1);
        run(revert + " --senders-paused").succeeded();
        assertThat(profiles(tenant)).hasSize(2);
    }

    /** The first call finds the tenants unknown. The later ones are packed for their shards at once. */
    @Test
    void aCallForManyTenantsIsLoggedWithItsKey() {
        List<String> names = IntStream.range(0, 34).mapToObj(i -> "sender-" + i).toList();
        List<Tenant> tenants = names.stream()
                .map(name -> SharedCluster.newTenant(name, Map.of()))
                .toList();
        List<String> keyIds = new ArrayList<>(List.of("admin"));
        for (String cookie :
                List.of("cookie:a", "cookie:b", "cookie:c", "cookie:d", "cookie:e", "cookie:f", "cookie:g")) {
            Keys.Key key = SharedCluster.client().keys().create("write", "");
            keyIds.add(key.keyId());
            IdgraphClient sender = SharedCluster.clientWith(key);
            sender.call(Request.of("POST", "v1", "events")
                    .withJson(names.stream()
                            .map(name -> Map.of("tenant", name, "ts", SEEN, "identifiers", List.of(cookie)))
                            .toList()));
            SharedCluster.client().keys().revoke(key.keyId());
        }

        assertThat(tenants)
                .allSatisfy(tenant -> assertThat(tenant.effectiveLog(0, 100))
                        .map(LogEntry::keyId)
                        .isEqualTo(keyIds));
    }

    private static void send(Tenant tenant, IntFunction<Event> ofPerson) {
        tenant.send(IntStream.range(0, PEOPLE).mapToObj(ofPerson).toList());
    }

    private static Set<Set<String>> profiles(Tenant tenant) {
        Set<Set<String>> profiles = new HashSet<>();
        try (var export = tenant.export()) {
            export.forEach(profile -> profiles.add(Set.copyOf(profile.identifiers())));
        }
        return profiles;
    }

    private static Run run(String command) {
        return Run.onSharedCluster(command.split(" ", -1));
    }
}
