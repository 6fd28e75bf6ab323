package io.idgraph.node;

import static io.idgraph.cluster.api.RestoreRequest.END;
import static io.idgraph.node.RestoreFixture.URL;
import static io.idgraph.node.RestoreFixture.history;
import static io.idgraph.node.RestoreFixture.one;
import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.cluster.api.RestoreProgress;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.rpc.Failure;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restores from an archive that a cluster has written by itself: snapshots, the log after them, and keys. */
class ArchiveRestoreTest {
    private static final long PROMISED_MILLIS = 15_000;

    private final RestoreFixture source = new RestoreFixture();

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 3", "3, 0", "3, 1"})
    void theLogBringsACopyToTheEnd(int partitions, int partitionsOfCopy) {
        TenantEntry shop = source.tenant("shop", partitions);
        source.cluster.write("n0", shop, history(0, 200));
        source.archive();
        source.cluster.write("n0", shop, history(200, 300));
        // A new leader leaves a gap in the IDs.
        source.cluster.world.machine(source.cluster.leaderOfHome(shop)).kill();
        source.cluster.startStopped();
        source.cluster.write("n0", shop, history(300, 400));
        source.cluster.world.runFor(PROMISED_MILLIS);

        RestoreFixture target = source.elsewhere();
        TenantEntry copy = target.restore(one("shop", null, partitionsOfCopy));

        assertThat(target.export(copy)).isEqualTo(source.export(shop));
        assertThat(target.followIds(copy)).isEqualTo(source.followIds(shop));
        assertThat(target.describe(copy).shards()).hasSize(partitionsOfCopy == 0 ? partitions : partitionsOfCopy);
        assertThat(target.cluster.log("n0", copy, 201, 200)).isEqualTo(source.cluster.log("n0", shop, 201, 200));
    }

    @Test
    void anyPositionCanBeChosenEvenInsideABatchOrBeforeTheNewestSnapshot() {
        TenantEntry shop = source.tenant("shop", 1);
        TenantEntry twin = source.tenant("twin", 1);
        source.cluster.write("n0", shop, history(0, 10));
        source.cluster.write("n0", twin, history(0, 10));
        source.archive();
        Event[] batch = history(10, 200);
        source.cluster.write("n0", shop, batch);
        source.snapshotAll();
        source.cluster.world.runFor(PROMISED_MILLIS);

        long to = source.cluster.write("n0", twin, Arrays.copyOf(batch, 77)).position(76);
        TenantEntry copy = source.restore(to(to, "copy"));

        assertThat(shapes(source.export(copy))).isEqualTo(shapes(source.export(twin)));
        assertThat(source.cluster.failureOf("n0", service -> service.log(copy, to + 1, 1)))
                .isEqualTo(Failure.GONE);
        assertThat(source.run(to(5, "first")).results().getFirst().position()).isEqualTo(5);
        RestoreFixture pruned = source.elsewhere();
        ArchiveScenes.objects(pruned, "/log/").forEach(pruned.store()::lose);
        assertThat(pruned.failureOf(to(5, "early"))).contains("oldest snapshot is at position 11");
        assertThat(source.failureOf(to(202, "late"))).contains("nothing past position 201");
    }

    @Test
    void aDamagedLogStopsItAndNamesThePositionThatCanBeHad() {
        TenantEntry shop = source.tenant("shop", 1);
        source.archive();
        source.cluster.write("n0", shop, history(0, 50));
        source.cluster.world.runFor(PROMISED_MILLIS);
        Set<ProfileView> profiles = source.export(shop);
        List<String> sound = source.store().names();
        source.cluster.write("n0", shop, history(50, 100));
        source.cluster.world.runFor(PROMISED_MILLIS);
        List<String> next = source.store().names().stream()
                .filter(name -> name.contains("/log/") && !sound.contains(name))
                .toList();
        source.cluster.write("n0", shop, history(100, 150));
        source.cluster.world.runFor(PROMISED_MILLIS);

        RestoreFixture target = source.elsewhere();
        for (Consumer<String> harm : List.<Consumer<String>>of(target.store()::damage, target.store()::lose)) {
            next.forEach(harm);
            assertThat(target.failureOf(one("shop", null, 0))).contains("--to 51");
            assertThat(target.exists("shop")).isFalse();
        }
        assertThat(target.export(target.restore(to(51, "shop")))).isEqualTo(profiles);
    }

    @Test
    void oneRunTakesAllTenantsAsFarAsADamagedLogAllows() {
        List<TenantEntry> tenants = List.of(source.tenant("busy", 1), source.tenant("idle", 1));
        tenants.forEach(tenant -> source.cluster.write("n0", tenant, history(0, 50)));
        List<Set<ProfileView>> profiles = tenants.stream().map(source::export).toList();
        source.archive();
        source.cluster.world.runFor(PROMISED_MILLIS);
        List<String> sound = source.store().names();
        source.cluster.write("n0", tenants.getFirst(), history(50, 100));
        source.cluster.world.runFor(PROMISED_MILLIS);
        RestoreFixture target = source.elsewhere();
        target.store().names().stream()
                .filter(name -> !sound.contains(name) && name.contains("/log/"))
                .forEach(target.store()::damage);

        assertThat(statuses(target.run(RestoreRequest.ofAll(URL))))
                .isEqualTo(Map.of(RestoreProgress.Status.FAILED, 2L));
        target.run(new RestoreRequest(URL, null, END, END, null, 0, 0, false, true));
        assertThat(Stream.of("busy", "idle").map(target::find).map(target::export))
                .isEqualTo(profiles);
    }

    @Test
    void anOlderSnapshotAndTheLogMakeUpForADamagedOneButNeverFallShortUnasked() {
        TenantEntry shop = source.tenant("shop", 1);
        source.archive();
        source.cluster.write("n0", shop, history(0, 50));
        source.cluster.world.runFor(PROMISED_MILLIS);
        List<String> sound = source.store().names();
        source.snapshotAll();
        List<String> newest = source.store().names().stream()
                .filter(name -> !sound.contains(name))
                .toList();
        source.cluster.write("n0", shop, history(50, 100));
        source.cluster.world.runFor(PROMISED_MILLIS);
        RestoreFixture target = source.elsewhere();
        newest.forEach(target.store()::damage);

        assertThat(target.failureOf(one("shop", null, 0))).contains("fails its checksum");
        assertThat(target.export(target.restore(from(50, "shop")))).isEqualTo(source.export(shop));

        target.store().names().stream().filter(name -> name.contains("/log/")).forEach(target.store()::lose);
        assertThat(target.failureOf(from(50, "short"))).contains("no log leads to its snapshot at position 51");
    }

    @Test
    void keysComeBackUnlessRevokedSinceOrTheNameIsAnother() {
        source.tenant("shop", 1);
        List.of("kept", "leaked").forEach(key -> createKey("shop", key));
        createKey(KeyEntry.EVERY_TENANT, "everywhere");
        source.archive();
        source.cluster.world.await(
                source.cluster
                        .administration("n0")
                        .revokeKey("shop", KeyHash.of("leaked").id()),
                10_000);
        source.cluster.world.runFor(PROMISED_MILLIS);

        RestoreFixture target = source.elsewhere();
        target.restore(one("shop", "drill", 0));
        assertThat(workingKeys(target)).isEmpty();
        target.restore(RestoreRequest.ofAll(URL));
        assertThat(workingKeys(target)).containsExactly("kept", "everywhere");
    }

    @Test
    void manyTenantsComeBackSideBySideAndASecondRunTakesOnlyThoseThatFailed() {
        int tenants = 300;
        for (int i = 0; i < tenants; i++) {
            source.cluster.write("n0", source.tenant("t" + i, 1), link(1, "login:a", "cookie:" + i));
        }
        source.archive();
        for (int i = 0; i < tenants; i++) {
            source.cluster.write("n0", source.find("t" + i), link(2, "login:a", "device:" + i));
        }
        source.cluster.world.runFor(PROMISED_MILLIS);
        RestoreFixture target = source.elsewhere();
        String unlucky = source.find("t7").lineage().text();
        target.store().names().stream().filter(name -> name.contains(unlucky)).forEach(target.store()::damage);

        long began = target.cluster.world.millis();
        assertThat(statuses(target.run(RestoreRequest.ofAll(URL))))
                .isEqualTo(Map.of(RestoreProgress.Status.RESTORED, tenants - 1L, RestoreProgress.Status.FAILED, 1L));
        assertThat(target.cluster.world.millis() - began).as("simulated time").isLessThan(10_000);
        source.store().copyTo(target.store());
        assertThat(statuses(target.run(RestoreRequest.ofAll(URL))))
                .isEqualTo(Map.of(
                        RestoreProgress.Status.RESTORED_BEFORE, tenants - 1L, RestoreProgress.Status.RESTORED, 1L));
        for (int i = 0; i < tenants; i++) {
            assertThat(target.export(target.find("t" + i))).isEqualTo(source.export(source.find("t" + i)));
        }
    }

    @Test
    void aRestoredClusterWritesNothingUntilItIsToldAndThenIsRestoredInTurn() {
        TenantEntry shop = source.tenant("shop", 1);
        source.archive();
        source.cluster.write("n0", shop, history(0, 50));
        source.cluster.world.runFor(PROMISED_MILLIS);

        RestoreFixture second = source.elsewhere();
        TenantEntry child = second.restore(RestoreRequest.ofAll(URL));
        List<String> objects = second.store().names();
        second.cluster.write("n0", child, history(50, 100));
        second.cluster.world.runFor(60_000);
        assertThat(second.store().names()).isEqualTo(objects);
        second.archive();
        second.cluster.write("n0", child, history(100, 150));
        second.cluster.world.runFor(PROMISED_MILLIS);

        RestoreFixture third = second.elsewhere();
        TenantEntry grandchild = third.restore(RestoreRequest.ofAll(URL));
        assertThat(third.export(grandchild)).isEqualTo(second.export(child));
        assertThat(third.describe(grandchild).position())
                .isGreaterThan(second.describe(child).position() + 8_000_000_000L);
        assertThat(third.export(third.restore(to(51, "before")))).isEqualTo(source.export(shop));
    }

    /** The shard has written no log before the clocks are mended, or has. The source dies soon after, or much later. */
    @ParameterizedTest
    @CsvSource({"false, 1", "true, 1", "false, 8", "true, 8"})
    void clocksThatAreSetBackHideNoneOfTheLog(boolean hasWrittenBefore, int halfHours) {
        TenantEntry shop = source.tenant("shop", 1);
        source.cluster.world.runFor(PROMISED_MILLIS);
        jumpClocks(Duration.ofHours(20));
        source.archive();
        if (hasWrittenBefore) {
            source.cluster.write("n0", shop, history(0, 20));
        }
        jumpClocks(Duration.ofHours(-20));
        for (int i = 1; i <= halfHours; i++) {
            source.cluster.write("n0", shop, history(20 * i, 20 * i + 20));
            jumpClocks(Duration.ofMinutes(30));
        }

        RestoreFixture target = source.elsewhere();
        assertThat(target.export(target.restore(RestoreRequest.ofAll(URL)))).isEqualTo(source.export(shop));

        // As if the source had died before it took another snapshot.
        if (halfHours == 1) {
            RestoreFixture early = source.elsewhere();
            early.store().names().stream()
                    .filter(name -> name.endsWith(
                            "." + ArchivePaths.number(source.describe(shop).position())))
                    .forEach(early.store()::lose);
            assertThat(early.export(early.restore(RestoreRequest.ofAll(URL)))).isEqualTo(source.export(shop));
        }
    }

    private void jumpClocks(Duration span) {
        source.cluster.nodeMachines().forEach(machine -> machine.jumpWallClock(span.toMillis()));
        source.cluster.world.runFor(PROMISED_MILLIS);
    }

    private static RestoreRequest from(long position, String as) {
        return new RestoreRequest(URL, "shop", END, position, as, 0, 0, false, false);
    }

    private static RestoreRequest to(long position, String as) {
        return RestoreRequest.ofOne(URL, "shop", position, as, 0);
    }

    private void createKey(String tenant, String key) {
        source.cluster.world.await(
                source.cluster.administration("n0").createKey(tenant, KeyHash.of(key), KeyScope.READ, ""), 10_000);
    }

    private static List<String> workingKeys(RestoreFixture fixture) {
        return Stream.of("kept", "leaked", "everywhere")
                .filter(key -> fixture.cluster.administration("n1").cachedKey(KeyHash.of(key)) != null)
                .toList();
    }

    private static Map<RestoreProgress.Status, Long> statuses(RestoreProgress ended) {
        return ended.results().stream()
                .collect(Collectors.groupingBy(RestoreProgress.Result::status, Collectors.counting()));
    }

    /** Without the IDs, which differ with the seed. */
    private static Map<Set<Identifier>, Long> shapes(Set<ProfileView> profiles) {
        return profiles.stream()
                .collect(Collectors.toMap(profile -> Set.copyOf(profile.members()), ProfileView::version));
    }
}
