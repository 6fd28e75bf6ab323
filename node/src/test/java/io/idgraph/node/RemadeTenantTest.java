package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.control.api.Deletion;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.Levels;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A name goes to another tenant only once nothing can serve or open the deleted one. */
class RemadeTenantTest {
    private static final List<String> NODES = List.of("n0", "n1", "n2", "n3", "n4");
    private static final List<String> FAR = List.of("n3", "n4");
    private static final EventBatch LINK = EventBatch.of(List.of(TestCluster.link(1, "login:bob", "cookie:b")));

    private TestCluster cluster;
    private RestoreFixture fixture;

    @ParameterizedTest
    @ValueSource(ints = {Levels.SECOND, Levels.THIRD})
    void theNameWaitsOnBothSidesWhileTheOldHomeIsBehindACut(int level) {
        start(1, level);
        TenantEntry old = tenantWithFarHome();
        String near = cluster.node("n0")
                        .replicas()
                        .group(ShardEntry.CONTROL_GROUP)
                        .leader()
                        .equals("n0")
                ? "n1"
                : "n0";
        cluster.call("n3", service -> service.tenant(old.name()));

        Futures.detach(cluster.service(near).deleteTenant(old));
        awaitCall(Method.CONTROL_CHANGE);
        cutOffFarSideFromDeletionOf(old);

        assertNameWaits(old.name(), "n0", "n3");
    }

    /** The only deletion that does not stop the home first. */
    @ParameterizedTest
    @ValueSource(ints = {Levels.SECOND, Levels.THIRD})
    void soItDoesIfTheCutComesAsTheCensusOfARestoreTakesTheDeletionFromTheArchive(int level) {
        start(1, level);
        var disks = new LossFixture(cluster) {};
        TenantEntry old = tenantWithFarHome();
        fixture.archive();
        cluster.world.runFor(10_000);
        List<Drive.Image> backup = disks.backUp();
        cluster.call("n0", service -> service.deleteTenant(old));
        cluster.world.runFor(15_000);
        fixture.store().setUnreachable(true);
        disks.restore(backup);
        cluster.world.runFor(10_000);

        awaitCall(Method.REPORT_FOR_CENSUS);
        fixture.store().setDelayMillisMax(500);
        cluster.world.runFor(1);
        fixture.store().setUnreachable(false);
        cluster.world.runFor(50);
        cutOffFarSideFromDeletionOf(old);

        for (String node : List.of("n0", "n3")) {
            assertThat(cluster.failureOf(node, service -> service.putTenant(old.name(), PolicyChange.NONE)))
                    .isEqualTo(Failure.UNAVAILABLE);
        }
        cluster.world.network().heal();
        disks.awaitCensus();
        assertThat(fixture.export(fixture.tenant(old.name(), 1))).isEmpty();
    }

    @Test
    void theNearSideWaitsEvenForAnOldHomeThatWasNeverTold() {
        start(1, Levels.THIRD);
        TenantEntry old = tenantWithFarHome();
        takeDeletionOverBehindCut(old);

        assertNameWaits(old.name(), "n0");
    }

    @Test
    void withoutADeletionTheFarSideConfirmsAPolicyThatCouldHaveCreatedTheTenant() {
        start(1, Levels.THIRD);
        String name = tenantWithFarHome().name();
        cutOffFarSide(name);

        assertThat(cluster.failureOf("n3", service -> service.putTenant(name, PolicyChange.NONE)))
                .isNull();
    }

    @Test
    @ExpectedToFail(value = "its far side would go on serving it", withExceptions = AssertionError.class)
    void aTenantCanBeDeletedWhileItsHomeIsOutOfReach() {
        start(1, Levels.THIRD);
        TenantEntry tenant = tenantWithFarHome();
        cutOffFarSide(tenant.name());

        assertThat(cluster.failureOf("n0", service -> service.deleteTenant(tenant)))
                .isNull();
    }

    @Test
    @ExpectedToFail(value = "any shard may have its home", withExceptions = AssertionError.class)
    void aNameIsFreeAtOnceThoughAShardOfOtherTenantsIsOutOfReach() {
        start(1, Levels.THIRD);
        tenantWithFarHome();
        TenantEntry near = tenantWithHomeOn(nodes -> !nodes.containsAll(FAR));
        cutOffFarSide(near.name());
        cluster.call("n0", service -> service.deleteTenant(near));

        assertThat(cluster.failureOf("n0", service -> service.putTenant(near.name(), PolicyChange.NONE)))
                .isNull();
    }

    @Test
    void theFarSideServesNoDeletedTenant() {
        start(1, Levels.THIRD);
        TenantEntry tenant = tenantWithFarHome();
        cutOffFarSide(tenant.name());

        assertThat(cluster.failureOf("n0", service -> service.deleteTenant(tenant)))
                .isEqualTo(Failure.UNAVAILABLE);
        cluster.call("n3", service -> service.write(tenant, "", LINK));
        cluster.world.network().heal();
        cluster.world.runFor(20_000);

        assertThat(fixture.export(fixture.find(tenant.name()))).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIfTheCutComesJustAfterItsHomeHasStopped(boolean gatewayDies) {
        start(1, Levels.THIRD);
        TenantEntry tenant = tenantWithFarHome();
        boolean[] hasStopped = {false};
        cluster.world.network().setFilter(sent -> {
            boolean isCommit = new SentCall(sent).isRequestFor(Method.CONTROL_CHANGE);
            hasStopped[0] |= isCommit;
            return !isCommit;
        });
        Futures.detach(cluster.service("n4").deleteTenant(tenant));
        assertThat(cluster.world.runUntil(() -> hasStopped[0], 5_000)).isTrue();

        cluster.world.network().isolate(FAR);
        assertThat(cluster.failureOf("n3", service -> service.write(tenant, "", LINK)))
                .isNotNull();
        assertThat(cluster.failureOf("n3", service -> service.putTenant(tenant.name(), PolicyChange.NONE)))
                .isNotNull();
        if (gatewayDies) {
            cluster.world.machine("n4").kill();
        }
        cluster.world.network().setFilter(_ -> true);
        cluster.world.network().heal();

        assertThat(cluster.world.runUntil(
                        () -> cluster.administration("n3").cachedTenant(tenant.name()) == null, 20_000))
                .isTrue();
    }

    @Test
    void aRestoreWaitsForTheNameToo() {
        start(1, Levels.THIRD);
        TenantEntry old = tenantWithFarHome();
        String name = old.name();
        fixture.tenant("source", 1);
        fixture.archive();
        takeDeletionOverBehindCut(old);

        RestoreRequest request = RestoreFixture.one("source", name, 0);
        assertThat(fixture.failureOf(request)).contains("deleted tenant");
        assertThat(fixture.exists(name)).isFalse();

        cluster.world.network().heal();
        fixture.restore(request);
    }

    @ParameterizedTest
    @ValueSource(ints = {Levels.SECOND, Levels.THIRD})
    void noKeyThatRacesTheDeletionOpensTheSuccessor(int level) {
        start(1, level);
        for (int round = 0; round < 5; round++) {
            String name = fixture.tenant("shop" + round, 1).name();
            for (int millis = 0; millis < 60; millis++) {
                KeyHash key = KeyHash.of(name + " " + millis);
                cluster.world.schedule(millis, () -> Futures.detach(createKey("n0", name, key)));
            }
            cluster.call("n1", service -> service.deleteTenant(name));
            cluster.world.runFor(1_000);
            fixture.tenant(name, 1);

            assertThat(keysOf(name)).isEmpty();
        }
    }

    /** Calls for the old tenant are held up anywhere by a pause or a cut, and writes by name follow the remaking. */
    @ParameterizedTest
    @MethodSource("seeds")
    void lateCallsChangeNothingAndLaterWritesReachTheSuccessor(int seed) {
        start(seed, seed % 2 == 0 ? Levels.SECOND : Levels.THIRD);
        World world = cluster.world;
        TenantEntry old = fixture.tenant("shop", 1);
        world.runFor(2_000);
        List<String> away = FAR.subList(0, 1 + world.random().nextInt(2));
        Futures.detach(createKey("n3", "shop", KeyHash.of("late")));
        Futures.detach(cluster.service("n3").changePolicy(old, PolicyChange.NONE.withPurgeAfter(5)));
        Futures.detach(cluster.service("n3").deleteTenant("shop"));
        world.runFor(world.random().nextInt(2));
        boolean isPause = world.chance(0.5);
        if (isPause) {
            away.forEach(node -> world.machine(node).pause());
        } else {
            world.network().isolate(away);
        }

        // Neither waits for the nodes that are away, so that their calls are still in time afterwards.
        Futures.detach(cluster.service("n0").deleteTenant("shop"));
        assertThat(world.runUntil(() -> cluster.administration("n0").cachedTenant("shop") == null, 8_000))
                .isTrue();
        boolean isRemade = cluster.failureOf("n0", service -> service.putTenant("shop", PolicyChange.NONE)) == null;
        away.forEach(node -> world.machine(node).resume());
        boolean isSaved = isRemade
                && cluster.failureOf(
                                "n3", service -> service.tenant("shop").thenCompose(it -> service.write(it, "", LINK)))
                        == null;
        world.network().heal();
        world.runFor(10_000);

        TenantEntry next = isRemade ? fixture.find("shop") : fixture.tenant("shop", 1);
        assertThat(fixture.export(next)).hasSize(isSaved ? 1 : 0);
        assertThat(fixture.describe(next).policy().purgeAfterHours()).isEqualTo(168);
        assertThat(keysOf("shop")).isEmpty();
    }

    @Test
    void aRestoreThroughANodeThatMissedAnEarlierDeletionGoesOn() {
        start(1, Levels.THIRD);
        fixture.loneSnapshot(fixture.tenant("shop", 1));
        cluster.world.network().isolate(List.of("n4"));
        cluster.world.runFor(3_000);
        cluster.call("n0", service -> service.deleteTenant("shop"));
        cluster.world.runFor(2_000);

        String restore = fixture.begin("n4", RestoreFixture.lone("shop", null, 0));
        cluster.world.network().heal();
        fixture.await("n4", restore);

        assertThat(fixture.exists("shop")).isTrue();
    }

    @Test
    void aNodeThatMissedTheDeletionDoesNotCallTheTenantSetAside() {
        start(1, Levels.THIRD);
        TenantEntry old = fixture.tenant("shop", 1);
        cluster.call("n0", service -> service.deleteTenant("shop"));
        fixture.tenant("shop", 1);
        cluster.world.runFor(2_000);

        assertThat(cluster.failureOf("n3", service -> service.write(old, "", LINK)))
                .isEqualTo(Failure.UNAVAILABLE);
        assertThat(cluster.failureOf("n3", service -> service.describe(old))).isEqualTo(Failure.UNAVAILABLE);
    }

    @Test
    void norDoesItListOrRevokeTheSuccessorsKeys() {
        start(1, Levels.THIRD);
        fixture.tenant("shop", 1);
        cluster.world.runFor(2_000);
        cluster.world.network().isolate(List.of("n4"));
        cluster.world.runFor(3_000);
        cluster.call("n0", service -> service.deleteTenant("shop"));
        fixture.tenant("shop", 1);
        KeyEntry key = cluster.call("n0", _ -> createKey("n0", "shop", KeyHash.of("successor's")));

        var listing = cluster.administration("n4").keys("shop");
        var revocation = cluster.administration("n4").revokeKey("shop", key.id());
        cluster.world.network().heal();
        cluster.world.runFor(8_000);
        assertThat(listing).isCompletedExceptionally();
        assertThat(revocation).isCompletedExceptionally();
        assertThat(keysOf("shop")).containsExactly(key);
    }

    static IntStream seeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("seeds", 16));
    }

    private void start(long seed, int level) {
        cluster = new TestCluster(
                seed,
                NodeSettings.defaults(),
                _ -> 4L << 30,
                NODES.size(),
                _ -> 1,
                _ -> new Levels(Levels.SECOND, level));
        fixture = new RestoreFixture(cluster);
        cluster.world.runFor(60_000); // Until the joiners have replicas.
    }

    private void assertNameWaits(String name, String... gateways) {
        for (String node : gateways) {
            assertThat(cluster.failureOf(node, service -> service.putTenant(name, PolicyChange.NONE)))
                    .isEqualTo(Failure.UNAVAILABLE);
        }
        assertThat(fixture.exists(name)).isFalse();
        fixture.tenant("other", 1);

        cluster.world.network().heal();
        assertThat(fixture.export(fixture.tenant(name, 1))).isEmpty();
    }

    private TenantEntry tenantWithFarHome() {
        return tenantWithHomeOn(nodes -> nodes.containsAll(FAR));
    }

    private TenantEntry tenantWithHomeOn(Predicate<List<String>> isWanted) {
        return IntStream.range(0, 40)
                .mapToObj(i -> fixture.tenant("shop" + i, 1))
                .filter(tenant -> isWanted.test(NODES.stream()
                        .filter(node -> cluster.node(node).replicas().group(tenant.home()) != null)
                        .toList()))
                .findFirst()
                .orElseThrow();
    }

    private void cutOffFarSide(String name) {
        cluster.call("n3", service -> service.tenant(name));
        cluster.world.network().isolate(FAR);
        cluster.world.runFor(4_000);
    }

    private void awaitCall(Method method) {
        boolean[] isSent = {false};
        cluster.world.network().setFilter(sent -> {
            isSent[0] |= new SentCall(sent).isRequestFor(method);
            return true;
        });
        assertThat(cluster.world.runUntil(() -> isSent[0], 60_000)).isTrue();
    }

    private void cutOffFarSideFromDeletionOf(TenantEntry tenant) {
        cluster.world.network().isolate(FAR);
        assertThat(cluster.world.runUntil(() -> !lists("n0", tenant), 60_000))
                .as("the deletion on the near side")
                .isTrue();
        cluster.world.runFor(4_000);
        assertThat(lists("n3", tenant)).isTrue();
    }

    private boolean lists(String node, TenantEntry tenant) {
        return cluster.administration(node).cachedTenants().stream().anyMatch(listed -> listed.id() == tenant.id());
    }

    /** Worse than a census, which has heard from the home first. The far side cannot know of this. */
    private void takeDeletionOverBehindCut(TenantEntry tenant) {
        cutOffFarSide(tenant.name());
        cluster.wish(new Change.TenantDeleted(new Deletion(tenant.id(), tenant.name(), tenant.lineage(), 1)));
        cluster.world.runFor(2_000);
    }

    private CompletableFuture<KeyEntry> createKey(String node, String tenant, KeyHash key) {
        return cluster.administration(node).createKey(tenant, key, KeyScope.ADMIN, "");
    }

    private List<KeyEntry> keysOf(String tenant) {
        return cluster.call("n0", _ -> cluster.administration("n0").keys(tenant));
    }
}
