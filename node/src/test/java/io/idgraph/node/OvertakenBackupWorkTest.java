package io.idgraph.node;

import static io.idgraph.node.ArchiveScenes.ALL;
import static io.idgraph.node.ArchiveScenes.add;
import static io.idgraph.node.ArchiveScenes.objects;
import static io.idgraph.node.ArchiveScenes.served;
import static io.idgraph.node.ArchiveScenes.settle;
import static io.idgraph.node.RestoreFixture.URL;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.BackupService;
import io.idgraph.cluster.api.JobProgress;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.replication.Group;
import io.idgraph.rpc.TimeLimit;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A control leader or a restore that was held up does not act on what has changed since. */
class OvertakenBackupWorkTest {
    private final RestoreFixture source = new RestoreFixture();
    private long early;

    @BeforeEach
    void archive() {
        source.tenant("shop", 1);
        source.archive();
        early = add(source, "shop", "ada");
        add(source, "shop", "bob");
    }

    @Test
    void aLeaderDoesNotTakeItsClustersNextFolderForARival() {
        whileLeaderIsPaused(service -> service.turnOff(TimeLimit.NONE)
                .thenCompose(_ -> service.set(URL, OptionalLong.empty(), TimeLimit.NONE)));

        assertThat(objects(source, "/rivals/")).isEmpty();
    }

    @Test
    void aLeaderDoesNotPruneByAKeepThatHasBeenRaised() {
        source.snapshotAll();
        ArchiveScenes.backups(source, service -> service.set(URL, OptionalLong.of(20_000), TimeLimit.NONE));
        source.cluster.world.runFor(2_000);
        List<String> snapshots = objects(source, "/tenants/");

        whileLeaderIsPaused(service -> service.set(URL, OptionalLong.of(3_600_000), TimeLimit.NONE));

        assertThat(objects(source, "/tenants/")).containsAll(snapshots);
    }

    @Test
    void aRestoreDoesNotBringBackWhatWasDeletedSinceItBegan() {
        RestoreFixture target = source.elsewhere();
        beginAndPause(target, ALL);
        target.await("n0", target.begin("n0", ALL));
        ArchiveScenes.delete(target, "shop");

        target.cluster.world.machine("n2").resume();
        settle(target);

        assertThat(target.exists("shop")).isFalse();
    }

    @Test
    void norDoesOneThatWasHeldUpAtItsStart() {
        RestoreRequest copy = RestoreFixture.one("shop", "copy", 0);
        source.begin("n2", copy);
        source.cluster.world.machine("n2").pause();
        source.cluster.world.runFor(3_000);
        source.await("n0", source.begin("n0", copy));
        ArchiveScenes.delete(source, "copy");

        source.cluster.world.machine("n2").resume();
        settle(source);

        assertThat(source.exists("copy")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200, 400, 600, 800})
    void theLaterOfTwoRestoresWins(int millisUntilBothRun) {
        RestoreFixture target = source.elsewhere();
        beginAndPause(target, ArchiveScenes.shopAt(early));
        String later = target.begin("n0", ALL);
        target.cluster.world.runFor(millisUntilBothRun);
        target.cluster.world.machine("n2").resume();

        assertThat(target.await("n0", later).results().getFirst().error()).isNull();
        assertThat(served(target, "shop", "ada", "bob")).hasSize(2);
    }

    @Test
    void whatTheSourceRevokesAndDeletesDuringARestoreStaysAway() {
        source.tenant("leaver", 1);
        ArchiveScenes.createKey(source, "leaked");
        RestoreFixture target = source.elsewhere();
        beginAndPause(target, ALL);
        List<String> before = objects(source, "/tenants/");
        ArchiveScenes.revoke(source, "leaked");
        ArchiveScenes.delete(source, "leaver");
        source.store().copyTo(target.store());
        assertThat(objects(target, "/tenants/")).containsAll(before);

        target.cluster.world.machine("n2").resume();
        settle(target);

        assertThat(target.exists("shop")).isTrue();
        assertThat(target.exists("leaver")).isFalse();
        assertThat(ArchiveScenes.works(target, "leaked")).isFalse();
    }

    @Test
    void aCheckDoesNotTakeADeletionForDamage() {
        IntStream.range(0, 150).forEach(i -> source.tenant("t" + i, 1));
        source.snapshotAll();
        source.store().setDelayMillisMax(150);
        Supplier<JobProgress> check =
                () -> ArchiveScenes.backups(source, service -> service.verify("job", null, TimeLimit.NONE));
        while (check.get().tenants() == 0) {
            source.cluster.world.runFor(10);
        }

        source.cluster.call("n0", service -> service.deleteTenant("t149"));

        assertThat(Stream.generate(check)
                        .filter(JobProgress::done)
                        .findFirst()
                        .orElseThrow()
                        .failures())
                .isEmpty();
    }

    @Test
    void aNewLeaderShowsTheSnapshotsAtOnce() {
        source.store().setDelayMillisMax(500);
        Group control = source.cluster.node("n0").replicas().group(ShardEntry.CONTROL_GROUP);
        String leader = control.leader();
        source.cluster
                .node(leader)
                .replicas()
                .group(ShardEntry.CONTROL_GROUP)
                .transferLeadership(LossFixture.others(leader).getFirst());
        source.cluster.world.runUntil(() -> !leader.equals(control.leader()), 5_000);

        assertThat(ArchiveScenes.backups(source, service -> service.status(TimeLimit.NONE))
                        .tenants()
                        .getFirst()
                        .archivedTo())
                .isNotNull();
    }

    /** Pauses its node once it has looked at the catalog and begun to claim an era. */
    private static void beginAndPause(RestoreFixture target, RestoreRequest request) {
        target.begin("n2", request);
        assertThat(target.cluster.world.runUntil(() -> !objects(target, "eras/").isEmpty(), 10_000))
                .isTrue();
        target.cluster.world.machine("n2").pause();
        target.cluster.world.runFor(3_000);
    }

    /** On waking, it reaches the archive sooner than its peers. */
    private void whileLeaderIsPaused(Function<BackupService, CompletableFuture<?>> change) {
        TestCluster cluster = source.cluster;
        String leader =
                cluster.node("n0").replicas().group(ShardEntry.CONTROL_GROUP).leader();
        source.store().setDelayMillisMax(1);
        cluster.world.machine(leader).pause();
        cluster.world.network().setFilter(message -> !message.to().equals(leader));
        cluster.world.runFor(3_000);
        cluster.world.await(
                change.apply(cluster.node(LossFixture.others(leader).getFirst()).backups()), 15_000);
        cluster.world.runFor(25_000);
        cluster.world.machine(leader).resume();
        cluster.world.runFor(1_000);
        cluster.world.network().setFilter(_ -> true);
        settle(source);
    }
}
