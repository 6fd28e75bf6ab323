package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.platform.InternalErrors;
import io.idgraph.replication.Group;
import io.idgraph.replication.Member;
import io.idgraph.rpc.Method;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.SimulatedStore;
import io.idgraph.wire.ByteWriter;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Once a tenant says that an erasure is purged, no file has its values. */
class PurgeTest extends PurgeFixture {
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void valuesLeaveEveryFileAndTheFeedsGoOnAfterTheErasure(int partitions) {
        TenantEntry neighbour = fixture.tenant("neighbour", 1);
        TenantEntry shop = tenantWithAda(partitions);
        int home = fixture.describe(shop).home();
        cluster.moveHome(neighbour, home, List.of(home));
        writeOthers(neighbour);
        long erasure = erase(shop, 0);
        assertThat(ada.onNodes()).contains("n1/scratch-history").anyMatch(name -> name.contains("/log-"));

        awaitPurge(shop, erasure);

        assertFeedsAreGone(shop, erasure - 1);
        assertThat(cluster.log("n1", shop, erasure, 1)).map(LogEntry::position).containsExactly(erasure + 1);
        assertThat(cluster.call("n1", service -> service.changes(shop, erasure, 1))
                        .getFirst()
                        .position())
                .isEqualTo(erasure + 1);
        assertThat(cluster.log("n1", neighbour, 1, 1000)).hasSize(1000);
        var profiles = fixture.export(shop);
        cluster.nodeMachines().forEach(Machine::losePower);
        assertThat(ada.onNodes()).isEmpty();
        cluster.startStopped();
        assertThat(fixture.export(shop)).isEqualTo(profiles);
        assertThat(fixture.describe(shop).purgedTo()).isEqualTo(erasure);
        assertFeedsAreGone(shop, erasure - 1);
    }

    @Test
    void nothingGoesBeforeItsHour() {
        TenantEntry shop = tenantWithAda(1);
        long erasure = erase(shop, 168);
        cluster.world.runFor(10_000);

        jumpClocks(167);
        cluster.world
                .machine(cluster.leaderOfHome(shop))
                .jumpWallClock(Duration.ofDays(30).toMillis());
        cluster.world.runFor(60_000);
        assertThat(cluster.log("n1", shop, 0, 1)).hasSize(1);
        assertThat(fixture.describe(shop).purgedTo()).isZero();

        jumpClocks(2);
        awaitPurge(shop, erasure);
    }

    @Test
    void itWaitsForANodeThatIsDownButTheFeedsDoNot() {
        TenantEntry shop = tenantWithAda(1);
        cluster.world.runFor(1_000);
        cluster.world.machine("n2").kill();
        long erasure = erase(shop, 0);
        cluster.world.runFor(120_000);
        assertFeedsAreGone(shop, erasure - 1);
        assertThat(fixture.describe(shop).purgedTo()).isZero();
        assertThat(ada.onNodes()).isNotEmpty().allMatch(name -> name.startsWith("n2/"));

        cluster.startStopped();

        awaitPurge(shop, erasure);
    }

    @Test
    void itEndsThoughTheHomeKeepsChangingLeaders() {
        TenantEntry shop = tenantWithAda(1);
        long erasure = erase(shop, 0);

        for (int round = 0; round < 60; round++) {
            String leader = cluster.leaderOfHome(shop);
            String next = "n" + (Integer.parseInt(leader.substring(1)) + 1) % 3;
            cluster.node(leader).replicas().group(shop.home()).transferLeadership(next);
            cluster.world.runFor(1_300);
        }

        assertThat(fixture.describe(shop).purgedTo()).isEqualTo(erasure);
        assertThat(ada.onNodes()).isEmpty();
    }

    @Test
    void aDiskThatGoesBackIsPurgedAgain() {
        TenantEntry shop = tenantWithAda(1);
        Machine machine = cluster.world.machine("n2");
        Drive.Image old = machine.drive().copy();
        awaitPurge(shop, erase(shop, 0));

        machine.losePower();
        machine.drive().restore(old, true);
        assertThat(ada.onNodes()).isNotEmpty();
        cluster.startStopped();

        within(Duration.ofMinutes(1), () -> ada.onNodes().isEmpty());
    }

    @Test
    void formerHomesAndNodesThatGaveUpItsShardArePurgedToo() {
        TenantEntry shop = tenantWithAda(1);
        int shard = grow();
        cluster.moveHome(shop, shard, List.of(shard));
        cluster.wish(new Change.ReplicasWanted(shop.home(), NEWCOMERS));
        cluster.world.runFor(30_000);

        long erasure = erase(shop, 0);

        awaitPurge(shop, erasure);
        assertFeedsAreGone(shop, 0);
    }

    @Test
    void soIsAnEventThatIsDeliveredAgain() {
        TenantEntry shop = tenantWithAda(1);
        awaitPurge(shop, erase(shop, 0));

        cluster.write("n2", shop, link(1, LOGIN, EMAIL, COOKIE));
        cluster.world.runFor(1_000);
        assertThat(ada.onNodes()).as("a link is logged without her values").isEmpty();

        cluster.write("n2", shop, operator(Op.UNLINK, "u", 2, LOGIN, EMAIL, COOKIE));

        assertThat(ada.onNodes()).isNotEmpty();
        within(Duration.ofMinutes(1), () -> ada.onNodes().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void itOutlastsCrashesMovesAndTraffic(long seed) {
        var random = new Random(seed);
        TenantEntry shop = tenantWithAda(seed % 2 == 0 ? 1 : 4);
        long erasure = erase(shop, 0);
        for (int round = 0; round < 30 && fixture.describe(shop).purgedTo() < erasure; round++) {
            cluster.write("n1", shop, RestoreFixture.history(10_000 + 50 * round, 10_050 + 50 * round));
            cluster.world.runFor(random.nextInt(3_000));
            if (random.nextInt(3) == 0) {
                cluster.nodeMachines().get(random.nextInt(3)).losePower();
                cluster.world.runFor(random.nextInt(3_000));
                cluster.startStopped();
            } else if (random.nextInt(4) == 0) {
                int home = 1 + random.nextInt(4);
                cluster.wish(shop, home, seed % 2 == 0 ? List.of(home) : List.of(1, 2, 3, 4));
            }
        }

        awaitPurge(shop, erasure);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theArchiveFollowsAndStillRestores(boolean isDownAtFirst) {
        TenantEntry idle = fixture.tenant("idle", 1);
        writeOthers(idle);
        archiveFor(Duration.ofMinutes(1));
        TenantEntry shop = tenantWithAda(1);
        fixture.snapshotAll();
        cluster.world.runFor(10_000);
        assertThat(ada.inArchive())
                .anyMatch(name -> name.contains("/log/"))
                .anyMatch(name -> name.contains("/tenants/"));
        fixture.store().setUnreachable(isDownAtFirst);
        long erasure = erase(shop, 0);
        awaitPurge(shop, erasure);
        assertThat(fixture.describe(shop).archivePurgedTo()).isZero();
        fixture.store().setUnreachable(false);

        within(Duration.ofMinutes(6), () -> fixture.describe(shop).archivePurgedTo() == erasure);

        assertThat(ada.inArchive()).isEmpty();
        writeOthers(idle);
        cluster.world.runFor(10_000);
        RestoreFixture target = fixture.elsewhere(new TestCluster(NodeSettings.defaults()));
        for (TenantEntry tenant : List.of(shop, idle)) {
            assertThat(target.export(target.restore(RestoreFixture.one(tenant.name(), null, 0))))
                    .isEqualTo(fixture.export(tenant));
        }
    }

    /** The store holds the first upload with her values back until the purge is over. Its writer may have died by then. */
    @ParameterizedTest
    @CsvSource({
        "/log/, WRITE, true",
        "/log/, WRITE, false",
        "/log/, OPEN, false",
        "/tenants/, WRITE, true",
        "/tenants/, OPEN, false"
    })
    void anUploadThatLandsAfterThePurgeBringsNoValueBack(String folder, SimulatedStore.Step step, boolean writerDies) {
        TenantEntry shop = fixture.tenant("shop", 1);
        writeOthers(shop);
        archiveFor(Duration.ofMinutes(1));
        cluster.world.runFor(7_000);
        SimulatedStore.Hold upload = fixture.store().holdNext(step, name -> name.contains(folder));
        cluster.write("n0", shop, link(1, LOGIN, EMAIL, COOKIE));
        if (folder.equals("/tenants/")) {
            fixture.beginSnapshots().cancel(false);
        }
        within(Duration.ofSeconds(10), upload::hasCall);
        if (writerDies) {
            cluster.nodeMachines().forEach(Machine::kill);
            cluster.startStopped();
        } else if (folder.equals("/tenants/")) {
            handOver(ShardEntry.CONTROL_GROUP);
        } else if (step == SimulatedStore.Step.WRITE) {
            handOver(fixture.describe(shop).home());
        }
        cluster.world.runFor(10_000);
        long erasure = erase(shop, 0);
        within(Duration.ofMinutes(10), () -> fixture.describe(shop).archivePurgedTo() == erasure);

        upload.release();
        cluster.world.runFor(1_000);

        assertThat(ada.inArchive()).isEmpty();
        assertThat(fixture.store().drafts()).allMatch(draft -> !draft.name().contains("/tenants/"));
    }

    @Test
    void anUploadThatCannotBeAbortedHoldsThePurgeBack() {
        TenantEntry shop = fixture.tenant("shop", 1);
        archiveFor(Duration.ofMinutes(1));
        cluster.world.runFor(7_000);
        SimulatedStore.Hold upload =
                fixture.store().holdNext(SimulatedStore.Step.WRITE, name -> name.contains("/log/"));
        cluster.write("n0", shop, link(1, LOGIN, EMAIL, COOKIE));
        within(Duration.ofSeconds(10), upload::hasCall);
        fixture.store().setRefusesAborts(true);
        handOver(fixture.describe(shop).home());
        long erasure = erase(shop, 0);

        cluster.world.runFor(Duration.ofMinutes(10).toMillis());

        assertThat(ada.inArchive()).isEmpty();
        assertThat(fixture.describe(shop).archivePurgedTo()).isZero();
        assertThat(cluster.nodeMachines())
                .flatMap(machine -> cluster.node(machine.name()).problems())
                .anyMatch(problem -> problem.toString().contains("abort multipart uploads"));
        fixture.store().setRefusesAborts(false);
        within(Duration.ofMinutes(2), () -> fixture.describe(shop).archivePurgedTo() == erasure);
    }

    private void handOver(int shard) {
        List<String> nodes = List.of("n0", "n1", "n2");
        String leader = nodes.stream()
                .filter(node -> cluster.node(node).replicas().group(shard).isLeader())
                .findAny()
                .orElseThrow();
        cluster.node(leader).replicas().group(shard).transferLeadership(nodes.get((nodes.indexOf(leader) + 1) % 3));
        cluster.world.runFor(1_000);
    }

    @Test
    void aLeaderThatSleptUntilThePurgeUploadsNothing() {
        archiveFor(Duration.ofMinutes(10));
        TenantEntry shop = tenantWithAda(1);
        int home = fixture.describe(shop).home();
        cluster.node(cluster.lastingLeaderOfHome(shop)).replicas().group(home).transferLeadership("n2");
        cluster.world.runFor(1_000);
        long erasure = erase(shop, 4);
        assertThat(cluster.leaderOfHome(shop)).isEqualTo("n2");

        cluster.world.machine("n2").pause();
        cluster.world.network().setFilter(message -> !message.to().equals("n2"));
        for (int hour = 0; hour < 5; hour++) {
            cluster.world.runFor(hour == 3 ? 320_000 : 30_000);
            jumpClocks(1);
        }

        assertThat(ada.inArchive()).isEmpty();
        cluster.world.machine("n2").resume();
        cluster.world.runFor(1_000);
        assertThat(ada.inArchive()).isEmpty();
        cluster.world.network().setFilter(_ -> true);

        within(Duration.ofMinutes(8), () -> fixture.describe(shop).archivePurgedTo() == erasure);
        assertThat(ada.inArchive()).isEmpty();
    }

    /** The objects that have the values are then dated after the purge. */
    @ParameterizedTest
    @ValueSource(strings = {"/log/", "/tenants/"})
    void clocksThatGoBackDoNotMakeTheArchiveSeemPurged(String folder) {
        if (folder.equals("/log/")) {
            archiveFor(Duration.ofMinutes(1));
        }
        TenantEntry shop = tenantWithAda(1);
        archiveFor(Duration.ofMinutes(1));
        cluster.write("n0", shop, link(4, "cookie:later"));
        fixture.snapshotAll();
        long erasure = erase(shop, 0);
        cluster.world.runFor(7_000);
        fixture.store().names().stream()
                .filter(name -> name.contains(folder.equals("/log/") ? "/tenants/" : "/log/"))
                .toList()
                .forEach(fixture.store()::lose);
        cluster.world
                .machine(cluster.leaderOfHome(shop).equals("n2") ? "n1" : "n2")
                .kill();
        cluster.world.runFor(15_000);
        jumpClocks(-4);
        cluster.startStopped();
        awaitPurge(shop, erasure);

        // A new control leader prunes at once.
        cluster.world.runFor(Duration.ofMinutes(4).toMillis());
        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();
        cluster.world.runFor(Duration.ofMinutes(2).toMillis());

        assertThat(ada.inArchive()).anyMatch(name -> name.contains(folder));
        assertThat(fixture.describe(shop).archivePurgedTo()).isZero();
        jumpClocks(4);
        within(Duration.ofMinutes(6), () -> fixture.describe(shop).archivePurgedTo() == erasure);
        assertThat(ada.inArchive()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "the shared log stays from the last snapshot before the window",
            withExceptions = AssertionError.class)
    void theArchiveTakesNoLongerThanItsKeep() {
        archiveFor(Duration.ofMinutes(1));
        TenantEntry shop = tenantWithAda(1);
        long erasure = erase(shop, 0);
        awaitPurge(shop, erasure);

        within(Duration.ofMinutes(1), () -> fixture.describe(shop).archivePurgedTo() == erasure);

        assertThat(ada.inArchive()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void withTheUsualHoursItTakesNoLonger(int partitions) {
        TenantEntry busy = fixture.tenant("busy", 1);
        archiveFor(Duration.ofDays(7));
        TenantEntry shop = tenantWithAda(partitions);
        fixture.snapshotAll();
        long erasure = erase(shop, 168);
        int home = fixture.describe(shop).home() % 4 + 1;
        cluster.moveHome(shop, home, partitions == 1 ? List.of(home) : List.of(1, 2, 3, 4));
        cluster.world.runFor(10_000);
        passHours(172, busy);
        awaitPurge(shop, erasure);
        assertThat(ada.inArchive()).isNotEmpty();

        for (int hours = 4; fixture.describe(shop).archivePurgedTo() < erasure; hours += 4) {
            assertThat(hours).isLessThan(168);
            passHours(4, busy);
        }

        assertThat(ada.inArchive()).isEmpty();
    }

    @Test
    void anEarlierFolderOfTheArchiveHoldsItBackUntilThatIsDeleted() {
        TenantEntry shop = tenantWithAda(1);
        fixture.loneSnapshot(shop);
        List<String> earlier = fixture.store().names();
        archiveFor(Duration.ofMinutes(1));
        long erasure = erase(shop, 0);
        cluster.world.runFor(Duration.ofMinutes(6).toMillis());
        assertThat(fixture.describe(shop).archivePurgedTo()).isZero();

        earlier.forEach(fixture.store()::lose);

        within(Duration.ofMinutes(2), () -> fixture.describe(shop).archivePurgedTo() == erasure);
        assertThat(ada.inArchive()).isEmpty();
    }

    @Test
    void soDoesACopyThatARecoveryHasKept() {
        TenantEntry old = tenantWithAda(4);
        setAside(old);
        String kept = cluster.recover(old, RecoveryRequest.WITH_LOSS.acceptingLostErasures())
                .keptAs();
        TenantEntry shop = fixture.find("shop");
        long erasure = erase(shop, 0);
        cluster.world.runFor(60_000);
        assertThat(fixture.describe(shop).purgedTo()).isZero();
        assertThat(view().problems().toString()).contains("purge_waiting", "tenant delete " + kept);

        cluster.call("n0", service -> service.deleteTenant(kept));

        awaitPurge(shop, erasure);
    }

    /** A node keeps a damaged file until all of its replicas have caught up. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShardThatNeverOpensDoesNotHoldItBack(boolean founderReturns) {
        cluster.world.addMachine("n3");
        cluster.start("n3");
        cluster.world.runFor(700);
        cluster.world.machine("n3").kill();
        List<Member> founders = Stream.of("n0", "n1", "n3")
                .map(node -> cluster.node(node).replicas().self())
                .toList();
        cluster.wish(new Change.ShardCreated(ShardEntry.foundedBy(50, founders)));
        cluster.world.runFor(30_000);
        assertThat(cluster.node("n1").replicas().copies()).contains(50);
        TenantEntry shop = tenantWithAda(1);
        Machine victim = cluster.world.machine("n1");
        victim.kill();
        cluster.start("n1"); // That begins a segment, which will be set aside for following the damage.
        cluster.world.runFor(5_000);
        victim.kill();
        String segment = "log-000000000001";
        victim.drive().corrupt(segment, victim.drive().lastNonZeroByte(segment) - 50_000);
        cluster.start("n1");
        assertThat(cluster.world.runUntil(
                        () -> victim.drive().fileNames().toString().contains("damaged-"), 5_000))
                .isTrue();
        cluster.world.runFor(120_000);

        long erasure = erase(shop, 0);
        within(Duration.ofMinutes(2), () -> ada.onNodes().isEmpty());
        assertThat(fixture.describe(shop).purgedTo()).as("while a node is down").isZero();
        assertThat(List.of("n0", "n1"))
                .as("the shard is given up meanwhile")
                .noneMatch(node -> cluster.node(node).replicas().copies().contains(50));

        if (!founderReturns) {
            cluster.wish(new Change.NodeDraining("n3"));
            awaitPurge(shop, erasure);
            return;
        }
        cluster.start("n3");
        cluster.world.runFor(10_000);
        assertThat(founders)
                .noneMatch(founder ->
                        cluster.node(founder.node()).replicas().copies().contains(50));
        assertThat(view().shards()).noneMatch(shard -> shard.id() == 50);
        awaitPurge(shop, erasure);
    }

    @Test
    void aReplicaMayCloseWhileItsPartWaitsForTheDirectory() {
        TenantEntry shop = tenantWithAda(1);
        Group home = cluster.node(cluster.leaderOfHome(shop)).replicas().group(shop.home());
        long errors = InternalErrors.count();
        cluster.starve(_ -> true, group -> group == ShardEntry.CONTROL_GROUP);
        new FaultyPeer(cluster.world)
                .send(Method.PURGE_SHARD, new ByteWriter().varint(shop.home()).varint(0));
        home.reloadState();
        cluster.world.runFor(50);
        cluster.world.network().setFilter(_ -> true);
        cluster.world.runFor(5_000);

        assertThat(InternalErrors.count()).isEqualTo(errors);
        awaitPurge(shop, erase(shop, 0));
    }

    /** In the middle of a batch. Gives its position. */
    private long erase(TenantEntry tenant, int purgeAfterHours) {
        cluster.call(
                "n0", service -> service.putTenant(tenant.name(), PolicyChange.NONE.withPurgeAfter(purgeAfterHours)));
        return cluster.write(
                        "n0",
                        tenant,
                        link(5, LOGIN, COOKIE),
                        operator(Op.ERASE, "request", 10, EMAIL),
                        link(11, "cookie:next"))
                .position(1);
    }

    private void passHours(int hours, TenantEntry busy) {
        for (int hour = 0; hour < hours; hour += 4) {
            jumpClocks(4);
            cluster.world.runFor(12_000);
            cluster.write("n0", busy, link(1, "cookie:busy"));
        }
    }

    private void jumpClocks(int hours) {
        cluster.nodeMachines()
                .forEach(
                        machine -> machine.jumpWallClock(Duration.ofHours(hours).toMillis()));
    }
}
