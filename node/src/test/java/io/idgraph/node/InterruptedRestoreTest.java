package io.idgraph.node;

import static io.idgraph.node.RestoreFixture.history;
import static io.idgraph.node.RestoreFixture.lone;
import static io.idgraph.node.RestoreFixture.one;
import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.JobProgress;
import io.idgraph.cluster.api.RestoreProgress;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.rpc.Failure;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Snapshots and restores while nodes, the store or the caller fail. */
class InterruptedRestoreTest {
    private final RestoreFixture source = new RestoreFixture();
    private final TenantEntry shop = source.tenant("shop", 3);
    private String firstRun = "";

    InterruptedRestoreTest() {
        source.cluster.write("n1", shop, history(0, 400));
    }

    @Test
    void aSnapshotThatLosesANodeStartsAgain() {
        source.store().setDelayMillisMax(1_000);
        String victim = source.cluster.leaderOfHome(shop);
        CompletableFuture<JobProgress> taken = source.beginLoneSnapshot(victim.equals("n1") ? "n2" : "n1", shop);
        source.cluster.world.runUntil(
                () -> source.store().names().stream().anyMatch(name -> name.contains("/tenants/")), 60_000);
        source.cluster.world.machine(victim).kill();
        source.cluster.startStopped();
        source.cluster.write("n0", shop, history(400, 450));

        assertThat(source.cluster.world.await(taken, 120_000).failures()).isEmpty();
        source.store().setDelayMillisMax(20);
        assertThat(source.export(source.restore(one("shop", "copy", 0)))).isEqualTo(source.export(shop));
    }

    @Test
    void aSnapshotThatFailsLeavesNoParts() {
        source.store().setDelayMillisMax(300);
        CompletableFuture<JobProgress> taken = source.beginLoneSnapshot("n1", shop);
        assertThat(source.cluster.world.runUntil(() -> !objectsOfTenants().isEmpty(), 60_000))
                .isTrue();
        source.store().setFull(true);

        assertThat(source.cluster.world.await(taken, 600_000).failures())
                .singleElement()
                .asString()
                .contains("full");
        source.cluster.world.runFor(60_000);
        assertThat(objectsOfTenants()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aRestoreOutlastsOtherNodesRestartsAndAFlakyStore(int seed) {
        source.loneSnapshot(shop);
        RestoreFixture target = source.elsewhere();
        target.store().setDelayMillisMax(400);
        var random = new Random(seed);

        String id = target.begin("n0", lone("shop", null, 1 + seed));
        int faults = 0;
        for (;
                !target.cluster
                        .call("n0", service -> service.restoreProgress(id, 0))
                        .done();
                faults++) {
            target.store().setFailureRate(faults > 3 ? 0.1 : 0);
            target.cluster.world.runFor(random.nextInt(500));
            target.cluster.world.machine("n" + (1 + random.nextInt(2))).kill();
            target.cluster.startStopped();
        }

        assertThat(faults).isGreaterThan(3);
        assertThat(target.export(target.find("shop"))).isEqualTo(source.export(shop));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 5, 20, 100, 400})
    void twoRestoresOfEverythingAtOnceLeaveOutNoTenant(int millisApart) {
        List<String> names = IntStream.range(0, 20).mapToObj(i -> "t" + i).toList();
        names.forEach(name -> source.cluster.write("n0", source.tenant(name, 1), history(0, 5)));
        source.archive();
        RestoreFixture target = source.elsewhere();

        String first = target.begin("n0", RestoreRequest.ofAll(RestoreFixture.URL));
        target.cluster.world.runFor(millisApart);
        String second = target.begin("n1", RestoreRequest.ofAll(RestoreFixture.URL));

        assertThat(List.of(target.await("n2", first), target.await("n2", second)))
                .anySatisfy(run -> assertThat(run.results())
                        .hasSize(names.size() + 1)
                        .extracting(RestoreProgress.Result::error)
                        .containsOnlyNulls());
        assertThat(names)
                .allSatisfy(name ->
                        assertThat(target.export(target.find(name))).isEqualTo(source.export(source.find(name))));
    }

    @Test
    void aStallAtAnyMomentOnlyDelaysIt() {
        TenantEntry small = source.tenant("small", 1);
        source.cluster.write("n0", small, history(0, 5));
        source.loneSnapshot(small);
        source.store().setDelayMillisMax(0);

        boolean wasDone = false;
        for (int millis = 0; !wasDone; millis++) {
            String name = "copy" + millis;
            String id = source.begin("n2", one("small", name, 0));
            var ended = source.cluster.service("n2").restoreProgress(id, 0);
            source.cluster.world.runFor(millis);
            wasDone = ended.isDone();
            source.cluster.nodeMachines().forEach(machine -> machine.skipMonotonicClock(2_100));

            assertThat(source.await("n2", id).results().getFirst().error()).isNull();
            source.cluster.world.runFor(3_000);
        }
    }

    @Test
    void oneWhoseNodeDiesLeavesNothingBehind() {
        RestoreFixture target = halfRestored();
        target.cluster.world.machine("n2").kill();
        target.cluster.startStopped();
        assertThat(target.cluster.failureOf("n0", service -> service.putTenant("shop", PolicyChange.NONE)))
                .isEqualTo(Failure.UNAVAILABLE);

        target.cluster.world.runFor(60_000);
        assertThat(target.tenantsInMemory()).isEmpty();
        assertThat(target.export(target.tenant("shop", 1))).isEmpty();
    }

    @Test
    void oneThatNobodyAsksAfterLeavesNothingBehind() {
        RestoreFixture target = halfRestored();
        target.store().setDelayMillisMax(40_000);

        target.cluster.world.runFor(200_000);
        assertThat(target.exists("shop")).isFalse();
        assertThat(target.tenantsInMemory()).isEmpty();
    }

    @Test
    void aSecondRunTakesOverFromOneThatIsStillGoing() {
        RestoreFixture target = halfRestored();
        // The reads that begin now keep the first run loading while the second checks the snapshot.
        target.store().setDelayMillisMax(20_000);
        target.cluster.world.runFor(2_000);
        target.store().setDelayMillisMax(20);
        assertThat(target.cluster
                        .call("n0", service -> service.restoreProgress(firstRun, 0))
                        .done())
                .isFalse();

        TenantEntry copy = target.restore(lone("shop", null, 2));
        target.cluster.write("n0", copy, link(1, "login:late", "cookie:late"));

        assertThat(target.await("n0", firstRun).results())
                .singleElement()
                .extracting(RestoreProgress.Result::error)
                .isNotNull();
        target.cluster.world.runFor(90_000);
        assertThat(target.find("shop").id()).isEqualTo(copy.id());
        assertThat(target.export(copy)).containsAll(source.export(shop));
        assertThat(target.tenantsInMemory()).containsExactly(copy.id());
    }

    @Test
    void aClusterWithoutRoomSaysSoAndFreesWhatItHadTaken() {
        source.loneSnapshot(shop);
        RestoreFixture target = source.elsewhere(new TestCluster(TestCluster.TINY, 20 << 10));
        target.store().setDelayMillisMax(1_000);

        assertThat(target.failureOf(lone("shop", null, 0))).contains("no room");
        target.cluster.world.runFor(20_000);
        assertThat(target.tenantsInMemory()).isEmpty();
    }

    @Test
    void aTenantThatIsTooLargeForOneShardGetsMore() {
        TenantEntry whole = source.tenant("whole", 1);
        source.cluster.write("n1", whole, history(0, 400));
        long bytes = source.loneSnapshot(whole).memoryBytes();
        RestoreFixture target = source.elsewhere(new TestCluster(TestCluster.TINY, 5 * bytes / 2, 6));

        TenantEntry copy = target.restore(lone("whole", null, 0));
        assertThat(target.describe(copy).shards()).hasSizeGreaterThan(1);
        assertThat(target.describe(copy).policy())
                .isEqualTo(source.describe(whole).policy());
        assertThat(target.export(copy)).isEqualTo(source.export(whole));
    }

    private List<String> objectsOfTenants() {
        return source.store().names().stream()
                .filter(name -> name.contains("/tenants/"))
                .toList();
    }

    private RestoreFixture halfRestored() {
        source.loneSnapshot(shop);
        RestoreFixture target = source.elsewhere();
        firstRun = target.begin("n2", lone("shop", null, 0));
        assertThat(target.cluster.world.runUntil(() -> !target.tenantsInMemory().isEmpty(), 50_000))
                .isTrue();
        // Only now, or checking the snapshot would use up the minute for which an unasked restore goes on.
        target.store().setDelayMillisMax(1_000);
        return target;
    }
}
