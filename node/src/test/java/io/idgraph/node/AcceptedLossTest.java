package io.idgraph.node;

import static io.idgraph.node.TestCluster.CALL_MILLIS;
import static io.idgraph.node.TestCluster.identifiers;
import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.rpc.Failure;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What tenants see once their shards have gone back to an earlier state. */
class AcceptedLossTest extends LossFixture {
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void whatIsLeftServesAndNothingThatClientsSawIsGivenOutAgain(int partitions) {
        TenantEntry tenant = tenantWithHistory(partitions);
        String keptId = idOf(tenant, "cookie:kept");
        cluster.world.machine("n0").kill();
        long lostPosition = write(tenant, "cookie:lost");
        String lostId = idOf(tenant, "cookie:lost");

        loseTwoDisksAndAccept();

        assertThat(idOf(tenant, "cookie:kept")).isEqualTo(keptId);
        assertThat(idOf(tenant, "cookie:lost")).isNull();
        assertThat(write(tenant, "cookie:new")).isGreaterThan(lostPosition).isLessThan(1L << 53);
        assertThat(idOf(tenant, "cookie:new")).isNotIn(null, lostId, keptId);
        assertThat(cluster.log("n1", tenant, 0, 100).getLast().position()).isGreaterThan(lostPosition);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aMirrorThatHasSeenLostChangesIsToldToStartAgain(int partitions) {
        TenantEntry tenant = tenantWithHistory(partitions);
        long kept = cluster.call("n0", service -> service.describe(tenant)).position();
        List<Drive.Image> backups = backUp();
        long lost = write(tenant, "cookie:lost");

        restore(backups);
        assertFeedsAreGone(tenant, lost);
        long next = write(tenant, "cookie:new");
        assertFeedsAreGone(tenant, lost);
        for (int i = 0; i < 100; i++) {
            write(tenant, "cookie:kept"); // Enough for a checkpoint.
        }
        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();

        assertFeedsAreGone(tenant, lost);
        var changes = cluster.call("n1", service -> service.changes(tenant, kept, 10));
        assertThat(changes).singleElement().matches(change -> change.position() == next);
    }

    @Test
    void aLostTenantsRecordsAreNotInheritedByANewOne() {
        cluster.world.runFor(2000);
        List<Drive.Image> backups = backUp();
        TenantEntry lost = cluster.put("lost", 1);

        restore(backups);

        assertThat(cluster.put("new", 1).id()).isNotEqualTo(lost.id());
    }

    @ParameterizedTest
    @CsvSource({"1, false", "4, false", "1, true", "4, true"})
    void oneBackupRestoredTwiceServesWithoutAWordAndRepeatsNothing(int partitions, boolean hasLeaptBefore) {
        TenantEntry tenant = tenantWithHistory(partitions);
        if (hasLeaptBefore) {
            restore(backUp());
            write(tenant, "cookie:leap");
            cluster.world.runFor(1000);
        }
        List<Drive.Image> backups = backUp();
        List<Long> positions = new ArrayList<>();
        List<String> ids = new ArrayList<>();

        for (int life = 0; life < 3; life++) {
            positions.add(write(tenant, "cookie:" + life));
            ids.add(idOf(tenant, "cookie:" + life));
            restore(backups);
        }

        assertThat(positions).isSorted().doesNotHaveDuplicates();
        assertThat(ids).doesNotContainNull().doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSpreadTenantWhoseShardsDisagreeMixesNoHistoriesAndIsSetAsideUntilRecovered(boolean homeGoesBack) {
        TenantEntry tenant = tenantWithHistory(4);
        TenantInfo info = cluster.call("n0", service -> service.describe(tenant));
        int victim = homeGoesBack
                ? info.home()
                : info.shards().stream()
                        .filter(shard -> shard != info.home())
                        .findFirst()
                        .orElseThrow();
        cluster.starve("n0", shard -> shard == victim);
        for (int i = 0; i < 40; i++) {
            cluster.write("n1", tenant, link(1, "cookie:a" + i, "cookie:b" + i));
        }
        String keptId = idOf(tenant, "cookie:kept");
        String lastId = idOf(tenant, "cookie:a39");
        long lastPosition = write(tenant, "cookie:a39");

        goBackToStarvedNode();

        for (int i = 0; i < 40; i += 5) {
            String a = "cookie:a" + i;
            var batch = EventBatch.of(List.of(link(2, a, "cookie:c" + i)));
            assertThat(cluster.failureOf("n1", service -> service.write(tenant, "", batch)))
                    .isIn(Failure.UNAVAILABLE, Failure.SET_ASIDE);
            var query = Query.resolve(identifiers(a), true);
            if (cluster.failureOf("n1", service -> service.read(tenant, query, IdentityService.LATEST)) == null) {
                assertThat(idOf(tenant, a) == null).isEqualTo(homeGoesBack);
            }
        }
        assertThat(cluster.log("n1", tenant, 0, 100)).hasSizeGreaterThan(homeGoesBack ? 1 : 40);
        write(cluster.put("neighbour", 1), "cookie:x");

        cluster.awaitSetAside(true);
        if (homeGoesBack) {
            assertThatThrownBy(() -> cluster.recover(tenant, false)).hasMessageContaining("had reached");
            assertThatThrownBy(() -> cluster.recover(tenant, RecoveryRequest.WITH_LOSS))
                    .hasMessageContainingAll("no archive", "--accept-lost-erasures");
        }
        String keptAs = cluster.recover(
                        tenant,
                        homeGoesBack ? RecoveryRequest.WITH_LOSS.acceptingLostErasures() : RecoveryRequest.EXACT)
                .keptAs();
        assertThat(keptAs).isEqualTo(homeGoesBack ? "lost-" + tenant.id() : null);
        if (keptAs != null) {
            cluster.world.runFor(10_000);
            TenantEntry kept = cluster.call("n2", service -> service.tenant(keptAs));
            Map<Integer, Long> positions = cluster.call("n2", service -> service.remains(kept));
            assertThat(positions.values()).anyMatch(position -> position > 40);
            cluster.recover(kept, true);
        }
        TenantEntry recovered = cluster.call("n2", service -> service.tenant("t"));
        assertThat(idOf(recovered, "cookie:kept")).isEqualTo(keptId);
        assertThat(idOf(recovered, "cookie:a39")).isEqualTo(homeGoesBack ? null : lastId);
        assertThat(write(recovered, "cookie:a39")).isGreaterThan(lastPosition);
        cluster.awaitSetAside(false);
        cluster.world.runFor(10_000);
        assertThat(cluster.call("n0", service -> service.describe(recovered)).shards())
                .hasSize(4);
    }

    @Test
    void aTenantWhoseMovedHomeIsLostIsSetAsideAndCanStartEmpty() {
        TenantEntry tenant = tenantWithHistory(1);
        Policy policy = cluster.call(
                        "n0", service -> service.putTenant("t", new PolicyChange(50, null, null, null, null, null)))
                .policy();
        cluster.world.runFor(1000);
        int successor = tenant.home() % 4 + 1;
        cluster.starve("n0", shard -> shard == successor);
        cluster.moveHome(tenant, successor, List.of(tenant.home()));
        long lost = write(tenant, "cookie:lost");
        goBackToStarvedNode();

        cluster.awaitSetAside(true);
        assertThat(cluster.failureOf("n1", service -> service.recover(tenant, RecoveryRequest.EXACT)))
                .isEqualTo(Failure.CONFLICT);
        cluster.recover(tenant, true);

        TenantEntry emptied = cluster.call("n2", service -> service.tenant("t"));
        assertThat(idOf(emptied, "cookie:kept")).isNull();
        assertThat(write(emptied, "cookie:new")).isGreaterThan(lost);
        assertFeedsAreGone(emptied, lost);
        assertThat(cluster.call("n0", service -> service.describe(emptied)).policy())
                .isEqualTo(policy);
    }

    @Test
    void aPutRightAfterTheLossOfAMovedHomeMakesNoEmptyTenant() {
        TenantEntry tenant = tenantWithHistory(1);
        int successor = tenant.home() % 4 + 1;
        cluster.starve("n0", shard -> shard == successor);
        cluster.moveHome(tenant, successor, List.of(tenant.home()));
        cluster.world.runFor(5_000);
        cluster.nodeMachines().forEach(Machine::kill);
        cluster.starve("n0", _ -> false);
        loseDisksAndAccept(others("n0"));

        Failure failure;
        do {
            failure = cluster.failureOf("n1", service -> service.putTenant("t", PolicyChange.NONE));
            cluster.world.runFor(1);
        } while (failure == Failure.UNAVAILABLE && cluster.world.millis() < 200_000);

        assertThat(failure).isEqualTo(Failure.SET_ASIDE);
    }

    @Test
    void aTenantWhosePolicyIsLostIsRecoveredOnlyWithOne() {
        cluster.world.runFor(5_000);
        cluster.starve("n0", shard -> shard != ShardEntry.CONTROL_GROUP);
        cluster.world.runFor(5_000);
        TenantEntry tenant = cluster.put("t", 1);
        goBackToStarvedNode();

        cluster.awaitSetAside(true);
        var given = new PolicyChange(50, null, null, null, null, null);

        assertThat(cluster.failureOf("n1", service -> service.recover(tenant, RecoveryRequest.DISCARD)))
                .isEqualTo(Failure.CONFLICT);
        assertThat(cluster.call(
                                "n1",
                                service -> service.recover(tenant, new RecoveryRequest(true, false, false, given)))
                        .done())
                .isTrue();

        TenantEntry emptied = cluster.call("n2", service -> service.tenant("t"));
        assertThat(cluster.call("n0", service -> service.describe(emptied)).policy())
                .isEqualTo(given.applyTo(Policy.DEFAULT));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void snapshotsThatLookLikeAPowerLossRepeatNothing(int partitions) {
        TenantEntry tenant = tenantWithHistory(partitions);
        long kept = cluster.call("n0", service -> service.describe(tenant)).position();
        List<Drive.Image> snapshots = backUp();
        long lost = write(tenant, "cookie:lost");
        String lostId = idOf(tenant, "cookie:lost");

        rebootOn(snapshots);

        assertThat(write(tenant, "cookie:new")).isGreaterThan(lost);
        assertThat(idOf(tenant, "cookie:new")).isNotIn(null, lostId);
        assertFeedsAreGone(tenant, lost);
        var changes = cluster.call("n1", service -> service.changes(tenant, kept, 10));
        assertThat(changes).hasSize(1);
    }

    @Test
    void aPolicyIsSavedAfterALossThoughNoClocksAgree() {
        tenantWithHistory(1);
        restore(backUp());
        cluster.world.machine("n1").jumpWallClock(3_600_000);
        cluster.world.machine("n2").jumpWallClock(-3_600_000);
        cluster.world.runFor(10_000);

        assertThat(cluster.failureOf("n0", service -> service.putTenant("t", PolicyChange.NONE)))
                .isNull();
    }

    @Test
    void aLostTenantThatIsMadeAgainOnANewShardLeapsToo() {
        cluster.world.runFor(2000);
        List<Drive.Image> backups = backUp();
        long lost = write(cluster.put("t", 1), "cookie:lost");
        restore(backups);
        cluster.put("wide", 8);
        cluster.world.runFor(10_000);

        List<TenantEntry> made =
                IntStream.range(0, 8).mapToObj(i -> cluster.put("t" + i, 1)).toList();

        assertThat(made).anyMatch(tenant -> tenant.home() > 4).allSatisfy(tenant -> assertFeedsAreGone(tenant, lost));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFormerHomeThatComesBackGivesWayToItsSuccessor(boolean directoryGoesBack) {
        TenantEntry tenant = tenantWithHistory(1);
        int successor = tenant.home() % 4 + 1;
        cluster.starve(
                "n0", shard -> shard == tenant.home() || (directoryGoesBack && shard == ShardEntry.CONTROL_GROUP));
        cluster.world.runFor(5_000);
        long beforeMove = write(tenant, "cookie:before");
        cluster.moveHome(tenant, successor, List.of(successor));
        cluster.world.runFor(10_000);
        write(tenant, "cookie:after");
        String id = idOf(tenant, "cookie:after");
        goBackToStarvedNode();

        cluster.write("n0", tenant, link(1, "cookie:since"));
        cluster.world.runFor(10_000);

        assertThat(idOf(tenant, "cookie:after")).isEqualTo(id);
        assertThat(idOf(tenant, "cookie:since")).isNotNull();
        assertFeedsAreGone(tenant, beforeMove - 1);
        cluster.put("t", 4);
        cluster.world.runFor(20_000);
        assertThat(cluster.call("n0", service -> service.describe(tenant)).shards())
                .hasSize(4);
        assertThat(idOf(tenant, "cookie:before")).isNotNull();
        cluster.awaitSetAside(false);
    }

    @Test
    void aSuccessorThatIsDownDuringARestoreKeepsItsWrites() {
        TenantEntry tenant = tenantWithHistory(1);
        List<Drive.Image> backups = backUp();
        List<String> newcomers = List.of("n3", "n4", "n5");
        newcomers.forEach(cluster.world::addMachine);
        newcomers.forEach(cluster::start);
        cluster.world.runFor(60_000);
        int successor = cluster.world.await(cluster.administration("n0").cluster(), CALL_MILLIS).shards().stream()
                .filter(shard -> shard.id() > 4
                        && shard.replicas().stream().filter(newcomers::contains).count() >= 2)
                .findFirst()
                .orElseThrow()
                .id();
        cluster.moveHome(tenant, successor, List.of(successor));
        assertThat(cluster.call("n0", service -> service.describe(tenant)).shards())
                .containsExactly(successor);
        write(tenant, "cookie:after");
        newcomers.forEach(node -> cluster.world.machine(node).kill());
        for (int i = 0; i < backups.size(); i++) {
            cluster.nodeMachines().get(i).kill();
            cluster.nodeMachines().get(i).drive().restore(backups.get(i), false);
        }
        cluster.startStoppedWithoutWaiting();
        cluster.world.runFor(20_000);
        assertThat(cluster.failureOf("n1", service -> service.describe(tenant))).isEqualTo(Failure.UNAVAILABLE);

        cluster.nodeMachines().forEach(machine -> mark(machine.name(), true));
        newcomers.forEach(node -> mark(node, true));
        List.of("n1", "n2").forEach(cluster::start);
        cluster.world.runFor(20_000);
        newcomers.forEach(cluster::start);
        cluster.world.runFor(20_000);
        cluster.startStopped();
        write(tenant, "cookie:since");

        assertThat(idOf(tenant, "cookie:after")).isNotNull();
    }

    @Test
    void slicesThatALossHasOrphanedAreNoPartOfTheRecoveredTenant() {
        TenantEntry old = tenantWithHistory(1);
        cluster.starve("n0", shard -> shard == old.home() || shard == ShardEntry.CONTROL_GROUP);
        cluster.put("t", 4);
        cluster.world.runFor(10_000);
        for (int i = 0; i < 20; i++) {
            write(old, "cookie:lost" + i);
        }
        goBackToStarvedNode();
        cluster.awaitSetAside(true);
        cluster.recover(old, RecoveryRequest.WITH_LOSS.acceptingLostErasures());
        TenantEntry tenant = cluster.call("n0", service -> service.tenant("t"));

        cluster.put("t", 4);
        cluster.world.runFor(20_000);

        assertThat(cluster.call("n0", service -> service.describe(tenant)).shards())
                .hasSize(4);
        assertThat(idOf(tenant, "cookie:kept")).isNotNull();
        assertThat(IntStream.range(0, 20).mapToObj(i -> idOf(tenant, "cookie:lost" + i)))
                .containsOnlyNulls();
    }
}
