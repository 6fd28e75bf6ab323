package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Purges keep up with erasures that never stop, and do not keep the nodes rewriting their files. */
class PurgeLoadTest extends PurgeFixture {
    private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

    private int people;

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aPurgeAtOnceStaysWithinAMinuteOfSteadyErasures(int partitions) {
        TenantEntry shop = purgingAtOnce(fixture.tenant("shop", partitions));
        List<Long> erasures = new ArrayList<>();

        for (int round = 0; round < 240; round++) {
            erasures.add(eraseSomebody(shop));
            cluster.world.runFor(500);
            if (round >= 120) {
                assertThat(fixture.describe(shop).purgedTo()).isGreaterThanOrEqualTo(erasures.get(round - 120));
            }
        }
    }

    @Test
    void itEndsWhileReplicasAndTheHomeKeepMoving() {
        TenantEntry shop = purgingAtOnce(tenantWithAda(1));
        grow();
        long erasure = cluster.write("n0", shop, operator(Op.ERASE, "request", 10, EMAIL))
                .position(0);

        for (int round = 0; fixture.describe(shop).purgedTo() < erasure; round++) {
            assertThat(round).isLessThan(30);
            int shard = 1 + round % 4;
            cluster.wish(new Change.ReplicasWanted(shard, round / 4 % 2 == 0 ? NEWCOMERS : List.of("n0", "n1", "n2")));
            cluster.wish(shop, shard, List.of(shard));
            eraseSomebody(shop);
            cluster.world.runFor(4_000);
        }

        assertThat(ada.onNodes()).isEmpty();
    }

    @Test
    void withTheDefaultPolicyAllTenantsShareOneRewriteAnHour() {
        List<TenantEntry> tenants = IntStream.range(0, 12)
                .mapToObj(i -> fixture.tenant("shop" + i, i % 3 == 0 ? 4 : 1))
                .toList();
        for (int hour = 0; hour < 4; hour++) {
            eraseAcrossTheHour(tenants, 1, 20);
        }
        eraseAcrossTheHour(tenants, 165, 100);

        for (int hour = 0; hour < 3; hour++) {
            List<Long> purged = tenants.stream()
                    .map(tenant -> fixture.describe(tenant).purgedTo())
                    .toList();
            List<Long> segments = lastSegments();

            eraseAcrossTheHour(tenants, 1, 100);

            assertThat(tenants)
                    .zipSatisfy(
                            purged,
                            (tenant, before) -> assertThat(
                                            fixture.describe(tenant).purgedTo())
                                    .isGreaterThan(before));
            assertThat(lastSegments())
                    .isEqualTo(segments.stream().map(last -> last + 1).toList());
        }
    }

    /** Sets the clocks to ten seconds before a later hour, and then erases in every tenant. */
    private void eraseAcrossTheHour(List<TenantEntry> tenants, int hoursAhead, int seconds) {
        long jump = hoursAhead * HOUR_MILLIS - cluster.world.machine("n0").wallMillis() % HOUR_MILLIS - 10_000;
        cluster.nodeMachines().forEach(machine -> machine.jumpWallClock(jump));
        for (long end = cluster.world.millis() + seconds * 1_000L; cluster.world.millis() < end; ) {
            tenants.forEach(this::eraseSomebody);
            cluster.world.runFor(500);
        }
    }

    /** Each rewrite begins one, and so few events fill none. */
    private List<Long> lastSegments() {
        return cluster.nodeMachines().stream()
                .map(machine -> machine.drive().fileNames().stream()
                        .filter(name -> name.matches("log-\\d+"))
                        .map(name -> Long.valueOf(name.substring("log-".length())))
                        .reduce(0L, Math::max))
                .toList();
    }

    private TenantEntry purgingAtOnce(TenantEntry tenant) {
        cluster.call("n0", service -> service.putTenant(tenant.name(), PolicyChange.NONE.withPurgeAfter(0)));
        return tenant;
    }

    private long eraseSomebody(TenantEntry tenant) {
        String login = "login:person" + ++people;
        return cluster.write(
                        "n0", tenant, link(1, login, "cookie:of" + people), operator(Op.ERASE, "e" + people, 2, login))
                .position(1);
    }
}
