package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.Event;
import io.idgraph.client.Export;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.LogEntry;
import io.idgraph.client.LogRange;
import io.idgraph.client.Request;
import io.idgraph.client.Result;
import io.idgraph.client.Revert;
import io.idgraph.client.Tenant;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
@Timeout(180)
@Tag("long")
class RevertTest {
    private static final int PEOPLE = 200;

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void restoresEveryProfileAndCutsNoEarlierPair(int partitions) {
        String name = "revert-" + partitions;
        Tenant tenant = SharedCluster.newTenant(name, Map.of("partitions", partitions, "auto_repair", false));
        tenant.send(IntStream.range(0, PEOPLE).mapToObj(i -> good(i, 1)).toList());
        Set<Set<String>> before = profiles(tenant);

        long from = tenant.position() + 1;
        var random = new Random(partitions);
        List<Event> deploy = new ArrayList<>();
        for (int i = 0; i < 3 * PEOPLE; i++) {
            deploy.add(good(random.nextInt(PEOPLE), 2));
            deploy.add(Event.link(2, "cookie:c" + random.nextInt(PEOPLE), "device:d" + random.nextInt(PEOPLE)));
        }
        tenant.send(deploy);
        long to = tenant.position();
        tenant.send(deploy.stream().map(event -> event.at(3)).toList());
        assertThat(profiles(tenant)).isNotEqualTo(before);
        assertThat(tenant.info().held()).isPositive();

        long end = tenant.position();
        Run dry = revert(name, "" + from, "" + to, "--dry-run");
        assertThat(tenant.info().position()).isEqualTo(end);
        assertThat(revert(name, "" + from, "" + to).exitCode()).isZero();
        assertThat(tenant.info().position()).isEqualTo(end + dry.out().lines().count());
        tenant.send(deploy);

        assertThat(profiles(tenant)).isEqualTo(before);
        assertThat(tenant.info().held()).isZero();
        assertThat(tenant.send(
                        IntStream.range(0, PEOPLE).mapToObj(i -> good(i, 1)).toList()))
                .allMatch(result -> result.status() == Result.Status.APPLIED);
    }

    @Test
    void takesTimesAndAKeyAndSparesWhatABlockCut() {
        Tenant tenant = SharedCluster.newTenant("revert-key", Map.of("auto_repair", false));
        tenant.send(List.of(good(0, 1)));
        long from = tenant.position() + 1;
        String key = tenant.call(Request.of("POST", "keys").withJson(Map.of("scope", "write")))
                .path("key")
                .asText();
        IdgraphClient.builder(SharedCluster.cluster().urls(), key)
                .build()
                .tenant("revert-key")
                .send(List.of(Event.link(2, "login:l0", "cookie:wrong")));
        tenant.send(List.of(
                Event.block("b", "cookie:c0"),
                Event.unblock("u", "cookie:c0"),
                Event.retry("r", "login:l0", "cookie:c0"),
                Event.link(2, "login:l0", "cookie:right")));
        LogEntry wrong = tenant.log(from - 1, 1).getFirst();

        Revert all = tenant.planRevert(LogRange.ofPositions(from, tenant.position()));
        assertThat(all.unlinks())
                .extracting(Event::identifiers)
                .containsExactly(List.of("login:l0", "cookie:right"), List.of("login:l0", "cookie:wrong"));
        assertThat(all.blocked()).containsExactly("cookie:c0");
        Instant receivedAt = Instant.ofEpochMilli(wrong.receivedAt());
        assertThat(revert("revert-key", "" + receivedAt, "" + receivedAt.plusSeconds(600), "--key-id", wrong.keyId())
                        .out())
                .contains("0 held and 1 linked");
        assertThat(profiles(tenant)).contains(Set.of("cookie:wrong"));
    }

    @Test
    void refusesARangeThatIsNotKeptWhole() throws InterruptedException {
        Tenant tenant = SharedCluster.newTenant("revert-purged", Map.of("purge_after_hours", 0));
        tenant.send(List.of(good(0, 1), new Event("erase", "e", null, List.of("login:l0")), good(1, 1)));
        while (tenant.info().effectiveFrom() == 1) {
            Thread.sleep(50);
        }

        assertThat(revert("revert-purged", "2", "4").err()).contains("not kept whole");
        assertThat(revert("revert-purged", "2020-01-01T00:00:00Z", "2100-01-01T00:00:00Z")
                        .err())
                .contains("not kept whole");
        assertThat(tenant.info().profiles()).isEqualTo(1);
    }

    private static Event good(int person, long ts) {
        return Event.link(
                ts,
                person % 2 == 0 ? "login:l" + person : "phone:+4477009" + (10_000 + person),
                "cookie:c" + person,
                "device:d" + person);
    }

    private static Run revert(String tenant, String from, String to, String... more) {
        return Run.onSharedCluster(
                Stream.concat(Stream.of("revert", "-t", tenant, "--from", from, "--to", to), Stream.of(more))
                        .toArray(String[]::new));
    }

    private static Set<Set<String>> profiles(Tenant tenant) {
        Set<Set<String>> profiles = new HashSet<>();
        try (Export export = tenant.export()) {
            export.forEach(profile -> profiles.add(Set.copyOf(profile.identifiers())));
        }
        return profiles;
    }
}
