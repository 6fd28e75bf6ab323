package io.idgraph.node;

import static io.idgraph.node.RestoreFixture.one;
import static io.idgraph.node.TestCluster.CALL_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.simulated.Drive;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deleted tenant leaves nothing, and nothing brings it back. */
class DeletionTest extends PurgeFixture {
    private static final KeyHash KEY = KeyHash.of("key");

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void itsKeysMemoryAndFilesGoAlsoOnANodeThatWasDown(int partitions) {
        TenantEntry neighbour = fixture.tenant("neighbour", 4);
        writeOthers(neighbour);
        var profiles = fixture.export(neighbour);
        TenantEntry shop = tenantWithAda(partitions);
        cluster.world.await(cluster.administration("n0").createKey("shop", KEY, KeyScope.READ, ""), CALL_MILLIS);
        cluster.world.runFor(2_000);
        cluster.world.machine("n2").kill();
        cluster.world.runFor(3_000);

        assertThat(delete("shop")).containsExactly("n2");
        cluster.world.runFor(30_000);
        cluster.startStopped();

        within(Duration.ofMinutes(1), () -> ada.onNodes().isEmpty());
        assertThat(fixture.tenantsInMemory()).doesNotContain(shop.id());
        for (String node : List.of("n0", "n1", "n2")) {
            assertThat(cluster.failureOf(node, service -> service.tenant("shop")))
                    .isEqualTo(Failure.UNKNOWN_TENANT);
            assertThat(cluster.administration(node).cachedKey(KEY)).isNull();
            assertThat(cluster.node(node).problems())
                    .noneMatch(problem -> problem.kind().equals("tenant_set_aside"));
        }
        assertThat(cluster.failureOf("n0", service -> service.deleteTenant("shop")))
                .isEqualTo(Failure.UNKNOWN_TENANT);
        assertThat(fixture.export(neighbour)).isEqualTo(profiles);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, -240})
    void itsNameGoesToATenantThatSharesNothingWithIt(int hoursOff) {
        TenantEntry old = tenantWithAda(1);
        for (int round = 0; round < 2; round++) {
            long last = write(old, COOKIE);
            assertThat(delete("shop")).isEmpty();
            cluster.nodeMachines()
                    .forEach(machine ->
                            machine.jumpWallClock(Duration.ofHours(hoursOff).toMillis()));
            cluster.world.runFor(hoursOff == 0 ? 0 : 10_000);

            TenantEntry next = fixture.tenant("shop", 1);

            assertThat(fixture.export(next)).isEmpty();
            assertThat(write(next, "cookie:new")).isGreaterThan(last);
            assertFeedsAreGone(next, last);
            assertThat(cluster.log("n1", next, 0, 10)).hasSize(2);
            old = next;
        }
    }

    @Test
    void soItDoesInAClusterThatHasRestoredAllTenants() {
        fixture.tenant("neighbour", 1);
        long last = write(tenantWithAda(1), COOKIE);
        fixture.archive();
        deleteAndArchive(fixture, "shop");
        RestoreFixture heir = fixture.elsewhere(new TestCluster(NodeSettings.defaults()));
        heir.restore(RestoreRequest.ofAll(RestoreFixture.URL));

        TenantEntry next = heir.tenant("shop", 1);

        assertThat(heir.describe(next).position()).isGreaterThan(last);
        assertThat(heir.cluster.failureOf("n1", service -> service.changes(next, last, 1)))
                .isEqualTo(Failure.GONE);
    }

    @Test
    void aChangeOfPolicyByItsOwnAdminNeitherMakesNorReachesItsSuccessor() {
        TenantEntry old = fixture.tenant("shop", 1);
        PolicyChange change = PolicyChange.NONE.withPurgeAfter(5);
        delete("shop");

        assertThat(cluster.failureOf("n1", service -> service.changePolicy(old, change)))
                .isEqualTo(Failure.UNKNOWN_TENANT);
        assertThat(cluster.administration("n1").cachedTenants()).isEmpty();
        TenantEntry next = fixture.tenant("shop", 1);
        assertThat(cluster.failureOf("n1", service -> service.changePolicy(old, change)))
                .isEqualTo(Failure.UNKNOWN_TENANT);
        assertThat(fixture.describe(next).policy().purgeAfterHours()).isEqualTo(168);
    }

    @Test
    void aChangeOfPolicyThatRacesItLeavesNoEmptyTenantBehind() {
        PolicyChange change = PolicyChange.NONE.withPurgeAfter(5);
        for (int lead = 0; lead < 60; lead++) {
            String name = fixture.tenant("shop" + lead, 1).name();
            cluster.world.runFor(1_000);
            var put = new CompletableFuture<TenantInfo>();
            cluster.world.schedule(
                    lead * 2L,
                    () -> Futures.forward(cluster.node("n1").service().putTenant(name, change), put));
            cluster.world.runFor(60);
            delete(name);
            cluster.world.runUntil(put::isDone, CALL_MILLIS);
            cluster.world.runFor(1_000);

            TenantEntry left = cluster.administration("n0").cachedTenant(name);
            if (left != null) { // The change came second, and made it.
                assertThat(fixture.describe(left).policy().purgeAfterHours()).isEqualTo(5);
            }
        }
    }

    @Test
    void aCallBetweenItsHomesStopAndItsEndIsNotToldThatItIsSetAside() {
        TenantEntry shop = fixture.tenant("shop", 1);
        cluster.world.runFor(2_000);
        cluster.nodeMachines().forEach(machine -> machine.drive().setSyncMicros(100_000, 100_000));
        List<CompletableFuture<?>> feeds = new ArrayList<>();
        List<CompletableFuture<?>> descriptions = new ArrayList<>();

        feeds.add(cluster.service("n1").awaitChange(shop, fixture.describe(shop).position(), 30_000));
        var deletion = cluster.service("n0").deleteTenant(shop);
        while (!deletion.isDone()) {
            feeds.add(cluster.service("n1").changes(shop, 0, 1));
            descriptions.add(cluster.service("n1").describe(shop));
            cluster.world.runFor(10);
        }
        cluster.world.runFor(CALL_MILLIS);

        assertThat(failuresOf(feeds)).containsOnly(Failure.UNKNOWN_TENANT);
        assertThat(failuresOf(descriptions)).containsOnly(Failure.UNAVAILABLE);
    }

    private static Stream<Failure> failuresOf(List<CompletableFuture<?>> calls) {
        return calls.stream()
                .filter(CompletableFuture::isCompletedExceptionally)
                .map(call -> ServiceException.of(call.exceptionNow()).failure());
    }

    @Test
    void oneWhoseHomeIsMovingGoesToo() {
        for (int lead = 0; lead < 40; lead++) {
            TenantEntry tenant = fixture.tenant("shop" + lead, 1);
            int to = tenant.home() % 4 + 1;
            cluster.wish(tenant, to, List.of(to));
            cluster.world.runFor(lead * (long) lead / 2);

            assertThat(delete(tenant.name())).isEmpty();
            assertThat(cluster.failureOf("n1", service -> service.describe(tenant)))
                    .isNotNull();
        }
    }

    @Test
    void noRestoreFromTheArchiveBringsItBackAndItsValuesLeaveThat() {
        archiveFor(Duration.ofMinutes(1));
        tenantWithAda(1);
        fixture.snapshotAll();
        cluster.world.runFor(10_000);

        deleteAndArchive(fixture, "shop");

        assertThat(fixture.failureOf(one("shop", null, 0))).contains("deleted");
        assertThat(fixture.elsewhere().failureOf(one("shop", "copy", 0))).contains("deleted");
        within(Duration.ofMinutes(4), () -> ada.inArchive().isEmpty());
    }

    @Test
    void norOneFromTheFolderOfTheClusterThatItWasRestoredFrom() {
        tenantWithAda(1);
        fixture.archive();
        RestoreFixture heir = fixture.elsewhere(new TestCluster(NodeSettings.defaults()));
        heir.restore(one("shop", null, 0));
        heir.archive();

        deleteAndArchive(heir, "shop");

        assertThat(heir.elsewhere().failureOf(one("shop", null, 0))).contains("deleted");
    }

    @ParameterizedTest
    @ValueSource(strings = {"shop", "copy"})
    void aCopyAndItsSourceOutliveEachOther(String deleted) {
        var profiles = fixture.export(tenantWithAda(1));
        fixture.archive();
        fixture.restore(one("shop", "copy", 0));
        fixture.snapshotAll();

        deleteAndArchive(fixture, deleted);
        cluster.world.runFor(30_000);

        String other = deleted.equals("shop") ? "copy" : "shop";
        assertThat(fixture.export(fixture.find(other))).isEqualTo(profiles);
        assertThat(fixture.export(fixture.restore(one(other, "again", 0)))).isEqualTo(profiles);
    }

    @Test
    void aColdBackupTakesTheDeletionFromTheArchive() {
        TenantEntry neighbour = fixture.tenant("neighbour", 1);
        tenantWithAda(4);
        fixture.archive();
        cluster.world.runFor(10_000);
        List<Drive.Image> disks = backUp();
        deleteAndArchive(fixture, "shop");

        restore(disks);
        awaitCensus();

        assertThat(cluster.administration("n0").cachedTenants())
                .map(TenantEntry::id)
                .containsExactly(neighbour.id());
        within(Duration.ofMinutes(1), () -> ada.onNodes().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatIsSetAsideGoesTooAndSoDoesTheCopyThatItsRecoveryKept(boolean isRecovered) {
        TenantEntry shop = tenantWithAda(4);
        setAside(shop);
        if (isRecovered) {
            assertThat(cluster.recover(shop, RecoveryRequest.WITH_LOSS.acceptingLostErasures())
                            .keptAs())
                    .isNotNull();
        }

        delete("shop");

        assertThat(cluster.administration("n0").cachedTenants()).isEmpty();
        within(Duration.ofMinutes(1), () -> ada.onNodes().isEmpty());
    }

    @Test
    void shardsThatGoBackDoNotBringItBack() {
        tenantWithAda(4);
        cluster.world.runFor(1_000);
        cluster.starve("n0", group -> group != ShardEntry.CONTROL_GROUP);
        cluster.world.runFor(4_000);
        delete("shop");

        goBackToStarvedNode();
        awaitCensus();

        assertThat(cluster.administration("n0").cachedTenants()).isEmpty();
        within(Duration.ofMinutes(1), () -> ada.onNodes().isEmpty());
    }

    private List<String> delete(String name) {
        return cluster.call("n0", service -> service.deleteTenant(name));
    }

    private static void deleteAndArchive(RestoreFixture from, String name) {
        from.cluster.call("n0", service -> service.deleteTenant(name));
        assertThat(from.cluster.world.await(
                        from.cluster.node("n0").backups().areKeysArchived(TimeLimit.NONE), CALL_MILLIS))
                .contains(true);
    }
}
