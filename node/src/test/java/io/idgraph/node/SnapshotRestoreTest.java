package io.idgraph.node;

import static io.idgraph.node.RestoreFixture.history;
import static io.idgraph.node.RestoreFixture.lone;
import static io.idgraph.node.RestoreFixture.one;
import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.snapshot.SnapshotManifest;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.JobProgress;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.rpc.Failure;
import io.idgraph.simulated.Machine;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lone snapshots, out of one simulated cluster and into another. */
class SnapshotRestoreTest {
    private final RestoreFixture source = new RestoreFixture();

    @ParameterizedTest
    @CsvSource({"1, 1", "1, 3", "3, 1", "3, 3", "3, 5"})
    void aCopyIsTheSameAndGoesOnAsItsSourceDoes(int partitions, int partitionsOfCopy) {
        TenantEntry shop = source.tenant("shop", partitions);
        Event[] history = history(0, 400);
        source.cluster.write("n1", shop, history);
        TenantInfo before = source.describe(shop);
        Set<ProfileView> profiles = source.export(shop);
        source.loneSnapshot(shop);

        RestoreFixture target = source.elsewhere();
        TenantEntry copy = target.restore(lone("shop", "copy", partitionsOfCopy));

        assertThat(copy.lineage().ancestors()).containsExactly(shop.lineage().id());
        assertThat(target.export(copy)).isEqualTo(profiles);
        assertThat(target.followIds(copy)).isEqualTo(source.followIds(shop));
        assertThat(target.describe(copy).counts()).isEqualTo(before.counts());
        assertThat(target.describe(copy).shards()).hasSize(partitionsOfCopy);
        assertThat(target.describe(copy).policy())
                .isEqualTo(new PolicyChange(null, null, null, null, null, partitionsOfCopy).applyTo(before.policy()));
        for (long lost : List.of(before.position() - 1, before.position() + 1)) {
            assertThat(target.cluster.failureOf("n0", service -> service.changes(copy, lost, 1)))
                    .isEqualTo(Failure.GONE);
            assertThat(target.cluster.failureOf("n0", service -> service.log(copy, lost, 1)))
                    .isEqualTo(Failure.GONE);
        }
        assertThat(target.cluster.log("n0", copy, before.position(), 9)).hasSize(1);

        // Retractions, blocks and events' IDs all show in what a redelivery does.
        assertThat(statuses(target.cluster.write("n0", copy, history)))
                .isEqualTo(statuses(source.cluster.write("n0", shop, history)));
        target.cluster.nodeMachines().forEach(Machine::kill);
        target.cluster.startStopped();
        assertThat(statuses(target.cluster.write("n0", copy, history(400, 600))))
                .isEqualTo(statuses(source.cluster.write("n0", shop, history(400, 600))));
        target.cluster.world.runFor(10_000);
        assertThat(members(target.export(copy))).isEqualTo(members(source.export(shop)));
        for (ProfileView profile : target.export(copy)) {
            Resolution found = target.cluster.call(
                    "n1", service -> service.resolve(copy, profile.members(), false, IdentityService.LATEST));
            assertThat(found.profiles()).extracting(ProfileView::id).containsOnly(profile.id());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aSnapshotShowsOneMomentWhileWritesGoOn(int partitions) {
        TenantEntry shop = source.tenant("shop", partitions);
        source.cluster.write("n1", shop, history(0, 400));
        source.store().setDelayMillisMax(300);

        CompletableFuture<JobProgress> taken = source.beginLoneSnapshot("n1", shop);
        Map<Long, Set<ProfileView>> moments = new HashMap<>();
        for (int from = 400; !taken.isDone(); from += 10) {
            moments.put(source.describe(shop).position(), source.export(shop));
            source.cluster.write("n0", shop, history(from, from + 10));
        }

        RestoreFixture target = source.elsewhere();
        long position = taken.join().results().getFirst().position();
        assertThat(source.describe(shop).position()).isGreaterThan(position + 20);
        assertThat(target.export(target.restore(lone("shop", null, 0)))).isEqualTo(moments.get(position));
    }

    @Test
    void aSnapshotOutlastsAMoveOfItsReplica() {
        var moving = new RestoreFixture();
        TenantEntry shop = moving.tenant("shop", 1);
        moving.cluster.write(
                "n0",
                shop,
                IntStream.range(0, 14_000)
                        .mapToObj(i -> TestCluster.link(1, "login:" + i, "cookie:" + "c".repeat(200) + i))
                        .toArray(Event[]::new));

        moving.cluster.world.addMachine("n3");
        moving.cluster.start("n3");
        moving.cluster.world.runFor(30_000);
        String leader = moving.cluster.leaderOfHome(shop);
        CompletableFuture<JobProgress> taking = moving.beginLoneSnapshot("n1", shop);
        moving.cluster.world.runUntil(
                () -> !ArchiveScenes.objects(moving, "/tenants/").isEmpty(), 60_000);
        String begun = ArchiveScenes.objects(moving, "/tenants/").getFirst().replaceFirst("/[^/]*$", ".");
        moving.store().setDelayMillisMax(20_000);

        List<String> others = Stream.of("n0", "n1", "n2", "n3")
                .filter(node -> !node.equals(leader))
                .toList();
        moving.cluster.wish(new Change.ReplicasWanted(shop.home(), others));
        assertThat(moving.cluster.world.runUntil(
                        () -> moving.cluster.node(leader).replicas().group(shop.home()) == null, 60_000))
                .isTrue();
        assertThat(taking).isNotDone();

        assertThat(moving.cluster.world.await(taking, 600_000).failures()).isEmpty();
        assertThat(ArchiveScenes.objects(moving, begun)).hasSize(1);
        RestoreFixture target = moving.elsewhere();
        assertThat(target.export(target.restore(lone("shop", null, 0)))).isEqualTo(moving.export(shop));
    }

    @Test
    void aGiantThatIsLargerThanAnObjectComesBack() {
        source.cluster.call(
                "n0", service -> service.putTenant("shop", new PolicyChange(5_000, null, null, null, null, 2)));
        TenantEntry shop = source.find("shop");
        for (int from = 0; from < 1_200; from += 100) {
            source.cluster.write(
                    "n0",
                    shop,
                    IntStream.range(from, from + 100)
                            .mapToObj(i -> link(1, "login:giant", "cookie:" + i))
                            .toArray(Event[]::new));
        }
        assertThat(source.loneSnapshot(shop).home().objects()).isGreaterThan(2);

        TenantEntry copy = source.restore(one("shop", "copy", 1));
        assertThat(source.export(copy)).isEqualTo(source.export(shop));
    }

    @Test
    void noTwoCopiesGiveOutTheSamePositionsOrIdsWhateverTheClocksSay() {
        TenantEntry shop = source.tenant("shop", 1);
        source.loneSnapshot(shop);
        Set<Object> givenOut = new HashSet<>();
        long last = giveOut(source, shop, givenOut);

        RestoreFixture earlier = source;
        for (long skewMillis : List.of(0L, 86_400_000L, -3_600_000L, 0L)) {
            RestoreFixture target = earlier.elsewhere();
            target.cluster.nodeMachines().forEach(machine -> machine.jumpWallClock(skewMillis));
            long position = giveOut(target, target.restore(lone("shop", null, 0)), givenOut);
            assertThat(position).isGreaterThan(last + (last > 10 ? 8_000_000_000L : 0));
            last = position;
            earlier = target;
        }
    }

    @Test
    void twoCopiesOfOneArchiveDifferByTheClock() {
        source.loneSnapshot(source.tenant("shop", 1));
        Set<Object> givenOut = new HashSet<>();
        for (long laterMillis : List.of(0L, 20_000L)) {
            RestoreFixture target = source.elsewhere();
            target.cluster.world.runFor(laterMillis);
            giveOut(target, target.restore(lone("shop", null, 0)), givenOut);
        }
    }

    @Test
    void aCopyOfACopyKeepsWhatWasLost() {
        TenantEntry shop = source.tenant("shop", 1);
        source.loneSnapshot(shop);
        TenantEntry child = source.restore(one("shop", "child", 0));
        long position = source.cluster
                .write("n0", child, link(1, "login:a", "cookie:a"))
                .position(0);
        source.loneSnapshot(child);

        TenantEntry grandchild = source.restore(one("child", "grandchild", 0));
        assertThat(grandchild.lineage().ancestors())
                .containsExactly(child.lineage().id(), shop.lineage().id());
        assertThat(source.export(grandchild)).isEqualTo(source.export(child));
        assertThat(source.describe(grandchild).position()).isGreaterThan(position + 8_000_000_000L);
        assertThat(source.cluster.failureOf("n0", service -> service.log(grandchild, 5, 1)))
                .isEqualTo(Failure.GONE);

        source.cluster.world.runFor(60_000);
        assertThat(source.export(child)).hasSize(1);
        assertThat(source.export(shop)).isEmpty();
    }

    @Test
    void aTenantThatExistsIsNeverReplaced() {
        TenantEntry shop = source.tenant("shop", 1);
        source.loneSnapshot(shop);
        source.cluster.write("n0", shop, link(1, "login:a", "cookie:a"));

        assertThat(source.failureOf(one("shop", null, 0))).contains("exists");
        assertThat(source.failureOf(RestoreRequest.ofAll(RestoreFixture.URL))).contains("exists");
        assertThat(source.failureOf(one("shpo", null, 0))).contains("no tenant named shpo");
        assertThat(source.find("shop").id()).isEqualTo(shop.id());
        assertThat(source.export(shop)).hasSize(1);
    }

    @Test
    void anyObjectThatIsDamagedCutOrMissingStopsItWithTheCause() {
        TenantEntry shop = source.tenant("shop", 2);
        source.cluster.write("n1", shop, history(0, 60));
        SnapshotManifest snapshot = source.loneSnapshot(shop);
        RestoreFixture target = source.elsewhere();

        for (String name : snapshot.objects()) {
            for (Consumer<String> harm :
                    List.<Consumer<String>>of(target.store()::damage, target.store()::cutShort, target.store()::lose)) {
                harm.accept(name);
                assertThat(target.failureOf(lone("shop", null, 0))).contains("damaged", name);
                assertThat(target.exists("shop")).isFalse();
                source.store().copyTo(target.store());
            }
        }
        target.store().damage(ArchivePaths.manifest(snapshot.saved()));
        assertThat(target.failureOf(lone("shop", null, 0))).contains("damaged");
        target.store().lose(ArchivePaths.manifest(snapshot.saved()));
        assertThat(target.failureOf(lone("shop", null, 0))).contains("no finished snapshot");

        target.cluster.world.runFor(20_000);
        assertThat(target.tenantsInMemory()).isEmpty();
    }

    private static long giveOut(RestoreFixture fixture, TenantEntry tenant, Set<Object> givenOut) {
        long position =
                fixture.cluster.write("n0", tenant, link(1, "login:new")).position(0);
        assertThat(givenOut.add(position)).isTrue();
        assertThat(givenOut.add(fixture.export(tenant).iterator().next().id())).isTrue();
        return position;
    }

    private static Set<Set<Identifier>> members(Set<ProfileView> profiles) {
        return profiles.stream().map(profile -> Set.copyOf(profile.members())).collect(Collectors.toSet());
    }

    private static List<Status> statuses(Outcomes outcomes) {
        return IntStream.range(0, outcomes.count()).mapToObj(outcomes::status).toList();
    }
}
