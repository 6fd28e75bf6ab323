package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.RecoveryProgress;
import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.state.CounterJump;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.replication.Stall;
import io.idgraph.simulated.Drive;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Losses in a cluster whose newer nodes have shards of their own. */
class GrownClusterLossTest extends GrownClusterFixture {
    private static final List<String> FOUNDERS = List.of("n0", "n1", "n2");
    private static final int MANY = 20;

    private final TenantEntry tenant = tenantWithHistory(1);

    @Test
    void aHomeThatMovesAfterAPowerLossStaysWithTheClock() {
        rebootOn(backUp());
        long before = write(tenant, "cookie:before");
        long startMillis = cluster.world.millis();

        cluster.moveHome(tenant, tenant.home() % 4 + 1, List.of(tenant.home()));

        long secondsLeapt = CounterJump.eraOf(write(tenant, "cookie:after")) - CounterJump.eraOf(before);
        assertThat(secondsLeapt).isBetween(1L, (cluster.world.millis() - startMillis) / 1000 + 10);
    }

    @Test
    void aRestoreWaitsForTheNodesThatItListsAndSoKeepsWhatHasMovedToThem() {
        restoreWhileAListedSuccessorIsDown();
        assertThat(cluster.node("n0").problems().toString()).contains("--gone n3,n4,n5");
        assertThat(view().controlLeader()).isNull();

        NEWCOMERS.forEach(node -> mark(node, true));
        NEWCOMERS.forEach(cluster::start);
        cluster.world.runFor(40_000);

        assertThat(idOf(tenant, "cookie:after")).isNotNull();
        write(tenant, "cookie:last");
    }

    @Test
    void orUntilAllOfThemAreNamedAsGone() {
        restoreWhileAListedSuccessorIsDown();
        acceptLoss(List.of("n3"));
        cluster.world.runFor(20_000);
        assertThat(view().controlLeader()).isNull();

        acceptLoss(NEWCOMERS);
        cluster.world.runFor(30_000);

        assertThat(idOf(tenant, "cookie:kept")).isNotNull();
        write(tenant, "cookie:last");
    }

    @Test
    void anIdleTenantDoesNotDependOnAShardThatItHasLeft() {
        int successor = grow();
        List<Drive.Image> backups = backUpFoundersWithHome();
        write(tenant, "cookie:after");
        cluster.moveHome(tenant, successor, List.of(tenant.home()));
        cluster.wish(tenant, successor, List.of(successor));
        cluster.world.runFor(10_000);
        assertThat(cluster.call("n0", service -> service.describe(tenant)).shards())
                .containsExactly(successor);

        NEWCOMERS.forEach(node -> mark(node, true));
        restoreFounders(backups);
        NEWCOMERS.forEach(cluster::start);
        cluster.world.runFor(40_000);

        assertThat(idOf(tenant, "cookie:after")).isNotNull();
    }

    @Test
    void norDoesOneThatHasOnlyJustLeftIt() {
        int successor = grow();
        List<Drive.Image> backups = backUpFoundersWithHome();
        write(tenant, "cookie:after");
        cluster.moveHome(tenant, successor, List.of(tenant.home()));
        cluster.wish(tenant, successor, List.of(successor));
        while (cluster.call("n3", service -> service.describe(tenant)).shards().contains(tenant.home())) {
            cluster.world.runFor(1);
        }
        NEWCOMERS.forEach(node -> cluster.world.machine(node).kill());

        NEWCOMERS.forEach(node -> mark(node, true));
        restoreFounders(backups);
        NEWCOMERS.forEach(cluster::start);
        cluster.world.runFor(40_000);

        assertThat(idOf(tenant, "cookie:after")).isNotNull();
        List<String> ids = writeMany("since");
        cluster.write("n3", tenant, TestCluster.operator(Op.ERASE, "e", 5, "cookie:kept"));
        cluster.moveHome(tenant, tenant.home(), List.of(tenant.home()));
        cluster.world.runFor(20_000);
        assertThat(cluster.call("n0", service -> service.describe(tenant)).shards())
                .containsExactly(tenant.home());
        assertThat(idsOfMany("since")).doesNotContainNull().isEqualTo(ids);
        assertThat(idOf(tenant, "cookie:kept")).isNull();
    }

    @Test
    @ExpectedToFail(value = "no restored directory lists them", withExceptions = AssertionError.class)
    void aRestoreWaitsForNodesThatJoinedAfterItsCopies() {
        List<Drive.Image> backups = backUp();
        int successor = grow();
        cluster.moveHome(tenant, successor, List.of(successor));
        write(tenant, "cookie:after");

        restoreWithoutNewcomers(backups);
        NEWCOMERS.forEach(node -> mark(node, true));
        NEWCOMERS.forEach(cluster::start);
        cluster.world.runFor(20_000);

        assertThat(idOf(tenant, "cookie:after")).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theirLateStartCostsNoWriteOfTheRestoredCluster(boolean areMarked) {
        List<Drive.Image> backups = backUp();
        int successor = grow();
        cluster.moveHome(tenant, successor, List.of(successor));
        restoreWithoutNewcomers(backups);
        List<String> before = writeMany("before");

        NEWCOMERS.stream().filter(_ -> areMarked).forEach(node -> mark(node, true));
        NEWCOMERS.forEach(cluster::start);
        for (int i = 0; i < MANY; i++) {
            write(tenant, "cookie:during" + i);
            cluster.world.runFor(250);
        }
        cluster.world.runFor(30_000);

        assertThat(idsOfMany("before")).doesNotContainNull().isEqualTo(before);
        assertThat(idsOfMany("during")).doesNotContainNull();
    }

    @Test
    @ExpectedToFail(
            value = "to them it is a partition in which they have the majority",
            withExceptions = AssertionError.class)
    void nodesThatARestoreGaveUpAcknowledgeNothingThatItLacks() {
        NEWCOMERS.forEach(cluster.world::addMachine);
        cluster.world.network().isolate(others("n0"));
        mark("n0", true);
        NEWCOMERS.forEach(cluster::start);
        cluster.start("n0");
        cluster.world.runFor(20_000);
        cluster.world.await(cluster.administration("n0").acceptLoss(others("n0")), TestCluster.CALL_MILLIS);
        cluster.world.runFor(30_000);

        var batch = EventBatch.of(List.of(TestCluster.link(1, "cookie:after")));
        boolean isAcknowledged = cluster.failureOf("n1", service -> service.write(tenant, "", batch)) == null;

        assertThat(idOf("n0", tenant, "cookie:after") != null).isEqualTo(isAcknowledged);
    }

    private void restoreWhileAListedSuccessorIsDown() {
        int successor = grow();
        List<Drive.Image> backups = backUpFoundersWithHome();
        cluster.moveHome(tenant, successor, List.of(successor));
        write(tenant, "cookie:after");
        restoreWithoutNewcomers(backups);
    }

    /** No shard that the tenant or the directory needs would wait for a newcomer. */
    private List<Drive.Image> backUpFoundersWithHome() {
        cluster.moveHome(tenant, tenant.home(), List.of(tenant.home()));
        cluster.wish(new Change.ReplicasWanted(tenant.home(), FOUNDERS));
        cluster.world.runFor(20_000);
        assertThat(view().controlReplicas()).isEqualTo(FOUNDERS);
        return backUp().subList(0, FOUNDERS.size());
    }

    @Test
    void aTenantOutlivesAShardThatItsHomeHasOnlyPassedThrough() {
        int lost = grow();
        cluster.moveHome(tenant, lost, List.of(tenant.home()));
        List<String> ids = writeMany("between");
        cluster.moveHome(tenant, tenant.home() % 4 + 1, List.of(tenant.home()));

        loseEveryCopy(List.of());

        assertThat(view().problems().toString()).doesNotContain("tenant_set_aside");
        assertThat(idsOfMany("between")).isEqualTo(ids);
        write(tenant, "cookie:last");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aShardWithoutAnyCopyIsListedAndCanStartEmpty(boolean oneStaysAway) {
        int lost = grow();
        cluster.wish(tenant, tenant.home(), List.of(tenant.home(), lost));
        cluster.world.runFor(10_000);
        IntStream.range(0, 20).forEach(i -> write(tenant, "cookie:" + i));
        String id = idOf(tenant, "cookie:19");

        loseEveryCopy(oneStaysAway ? List.of("n5") : List.of());

        cluster.world.runFor(10_000);
        cluster.recover(tenant, false);
        assertThat(idOf(cluster.call("n1", service -> service.tenant("t")), "cookie:19"))
                .isEqualTo(id);
    }

    @Test
    void aTenantWhoseHomeHasNoCopyCanBeDiscardedAndReusesNoPosition() {
        int lost = grow();
        TenantEntry born = tenantBornOn(lost);
        cluster.wish(born, lost, List.of(tenant.home()));
        cluster.world.runFor(10_000);
        long position = write(born, "cookie:a");
        loseEveryCopy(List.of());

        RecoveryProgress progress;
        do {
            progress = cluster.call(
                    "n1", service -> service.recover(born, new RecoveryRequest(true, false, false, PolicyChange.NONE)));
        } while (!progress.done());

        assertThat(progress.position()).isGreaterThan(position);
        assertThat(idOf(cluster.call("n1", service -> service.tenant(born.name())), "cookie:a"))
                .isNull();
    }

    @Test
    void norDoesOneThatWasRestoredFromALoneSnapshot() {
        int lost = grow();
        var archive = new RestoreFixture(cluster);
        archive.loneSnapshot(tenant);
        TenantEntry copy = IntStream.range(0, 20)
                .mapToObj(i -> archive.restore(RestoreFixture.one(tenant.name(), "copy" + i, 1)))
                .filter(other -> other.home() == lost)
                .findFirst()
                .orElseThrow();
        long position = write(copy, "cookie:a");
        loseEveryCopy(List.of());

        var discard = new RecoveryRequest(true, false, false, PolicyChange.NONE);

        assertThat(cluster.recover(copy, discard).position()).isGreaterThan(position);
    }

    @Test
    void theHistoryOfAFormerHomeWithNoCopyIsGone() {
        int lost = grow();
        TenantEntry born = tenantBornOn(lost);
        long position = write(born, "cookie:a");
        write(born, "cookie:b");
        cluster.moveHome(born, tenant.home(), List.of(tenant.home()));

        loseEveryCopy(List.of());

        assertFeedsAreGone(cluster.call("n1", service -> service.tenant(born.name())), position);
    }

    private TenantEntry tenantBornOn(int shard) {
        return IntStream.range(0, 20)
                .mapToObj(i -> cluster.put("born" + i, 1))
                .filter(other -> other.home() == shard)
                .findFirst()
                .orElseThrow();
    }

    /** Enough people for every slice to have some. Gives their profile IDs. */
    private List<String> writeMany(String name) {
        IntStream.range(0, MANY).forEach(i -> write(tenant, "cookie:" + name + i));
        return idsOfMany(name);
    }

    private List<String> idsOfMany(String name) {
        return IntStream.range(0, MANY)
                .mapToObj(i -> idOf(tenant, "cookie:" + name + i))
                .toList();
    }

    private void loseEveryCopy(List<String> gone) {
        for (String node : NEWCOMERS) {
            cluster.world.machine(node).kill();
            cluster.world.machine(node).drive().wipe();
        }
        NEWCOMERS.stream().filter(node -> !gone.contains(node)).forEach(cluster::start);
        cluster.world.runFor(20_000);
        assertThat(view().problems().toString()).contains("stalled_shard", "no copy");
        if (!gone.isEmpty()) {
            assertThat(acceptLoss(List.of()).stalls()).noneMatch(Stall::isReopening);
        }
        assertThat(acceptLoss(gone).stalls()).isNotEmpty().allMatch(Stall::isReopening);
        cluster.world.runFor(20_000);
        assertThat(view().problems().toString()).doesNotContain("stalled_shard");
    }
}
