package io.idgraph.node;

import static io.idgraph.node.TestCluster.CALL_MILLIS;
import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Upgrades;
import io.idgraph.control.api.Levels;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.policy.Edition;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tenants follow the cluster's level from the last release's edition of the rules to the current one. */
class EditionUpgradeTest {
    private static final int LINKS = 600;

    private Levels release = new Levels(Levels.SECOND, Levels.SECOND);
    private TestCluster cluster;
    private RestoreFixture fixture;

    @Test
    void aNewClustersTenantsBeginUnderTheCurrentEdition() {
        release = Levels.OF_THIS_RELEASE;
        found(1);
        TenantEntry tenant = cluster.put("t", 1);
        cluster.world.runFor(5_000);

        assertThat(editionOf(tenant)).isEqualTo(Edition.CURRENT);
        assertThat(fixture.describe(tenant).position()).isEqualTo(1);
    }

    @Test
    void beforeTheFinalizeTenantsAreMadeSpreadAndRestoredUnderTheLastEdition() {
        found(1);
        TenantEntry tenant = fixture.tenant("t", 3);
        fixture.archive();
        cluster.write("n1", tenant, RestoreFixture.history(0, 300));
        cluster.world.runFor(15_000);

        TenantEntry copy = fixture.restore(RestoreFixture.one("t", "copy", 2));

        assertThat(List.of(editionOf(tenant), editionOf(copy))).containsOnly(Edition.FIFTH);
        assertThat(fixture.describe(tenant).shards()).hasSize(3);
        assertThat(fixture.describe(copy).shards()).hasSize(2);
        assertThat(fixture.export(copy)).isEqualTo(fixture.export(tenant));
    }

    @Test
    void aNodeThatOnlyTakesEventsLearnsOfTheUpgrade() {
        found(1);
        TenantEntry tenant = fixture.tenant("t", 1);
        cluster.write("n0", tenant, link(1, "login:a", "cookie:a"));
        release = Levels.OF_THIS_RELEASE;
        cluster.nodeMachines().forEach(machine -> machine.kill());
        cluster.startStopped();
        cluster.world.runFor(5_000);
        cluster.call("n1", service -> service.spelling(tenant));

        cluster.world.await(cluster.administration("n0").finalizeUpgrade(), CALL_MILLIS);
        cluster.world.runFor(40_000);

        cluster.call("n1", service -> service.spelling(tenant));
        assertThat(cluster.service("n1").upgradesOf(tenant).isPendingAt(Levels.THIRD))
                .isFalse();
    }

    @Test
    void aClusterThatIsNotFinalizedRestoresNoTenantOfTheCurrentEdition() {
        var later = new RestoreFixture();
        later.tenant("t", 1);
        later.archive();
        found(2);
        later.store().copyTo(fixture.store());

        assertThat(fixture.failureOf(RestoreFixture.one("t", "t", 1))).contains("upgrade finalize");
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 3", "3, 3", "4, 2"})
    void finalizingUpgradesBusyAndIdleTenants(long seed, int partitions) {
        found(seed);
        TenantEntry busy = fixture.tenant("busy", partitions);
        TenantEntry idle = fixture.tenant("idle", partitions);
        release = Levels.OF_THIS_RELEASE;
        cluster.nodeMachines().forEach(machine -> machine.kill());
        cluster.startStopped();
        cluster.world.runFor(5_000);
        assertThat(editionOf(busy)).isEqualTo(Edition.FIFTH);

        List<CompletableFuture<?>> calls = new ArrayList<>();
        for (int i = 0; i < LINKS; i++) {
            var batch = EventBatch.of(List.of(link(1, "login:" + i / 2, "cookie:" + i)));
            calls.add(cluster.service("n0").write(busy, "", batch));
            if (i == LINKS / 4) {
                calls.add(cluster.administration("n0").finalizeUpgrade());
            }
            cluster.world.runFor(1);
        }
        calls.forEach(call -> cluster.world.await(call, CALL_MILLIS));
        cluster.world.runFor(5_000);

        assertThat(List.of(editionOf(busy), editionOf(idle))).containsOnly(Edition.CURRENT);
        assertThat(Upgrades.of(fixture.describe(busy).policy()).thirdEditionUntil())
                .isZero();
        assertThat(fixture.describe(busy).position()).isEqualTo(LINKS + 2);
        String[] cookies =
                IntStream.range(0, LINKS).mapToObj(i -> "cookie:" + i).toArray(String[]::new);
        assertThat(cluster.resolve("n1", busy, IdentityService.LATEST, cookies).profiles())
                .allMatch(profile -> profile.size() == 3);
    }

    private void found(long seed) {
        cluster = new TestCluster(seed, TestCluster.TINY, _ -> 4L << 30, 3, _ -> 1, _ -> release);
        fixture = new RestoreFixture(cluster);
    }

    private Edition editionOf(TenantEntry tenant) {
        return fixture.describe(tenant).policy().edition();
    }
}
