package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.cluster.api.BackupStatus;
import io.idgraph.cluster.api.JobProgress;
import io.idgraph.cluster.api.SavedSnapshot;
import io.idgraph.cluster.api.SnapshotId;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.platform.Problem;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.simulated.Machine;
import io.idgraph.wire.ByteWriter;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Snapshots are taken and pruned by themselves, and what goes wrong is listed. */
class BackupScheduleTest extends BackupFixture {
    private static final Duration WEEK = Duration.ofDays(7);
    private static final Duration OVER_A_DAY = Duration.ofHours(25);

    @Test
    void everyTenantGetsOneSnapshotAtFirstAndThenOneADay() {
        TenantEntry whole = cluster.put("whole", 1);
        TenantEntry spread = cluster.put("spread", 3);
        long position = write(spread, 20);
        awaitProblem("no_backup");

        long id = set(WEEK);
        TenantEntry later = cluster.put("later", 1);
        cluster.world.runFor(5_000);

        assertThat(snapshots(id, spread)).extracting(SavedSnapshot::position).containsExactly(position);
        assertThat(status().tenants()).extracting(BackupStatus.Tenant::newest).doesNotContainNull();
        assertThat(problems()).isEmpty();

        write(whole, 5);
        controlLeader().kill();
        cluster.startStopped();
        cluster.world.runFor(60_000);
        assertThat(List.of(whole, spread, later))
                .allMatch(tenant -> snapshots(id, tenant).size() == 1);

        jumpClocks(OVER_A_DAY);
        eventually(() -> snapshots(id, later).size() == 2);
        cluster.world.runFor(10_000);
        assertThat(List.of(whole, spread, later))
                .allMatch(tenant -> snapshots(id, tenant).size() == 2);
        assertThat(verify(null).failures()).isEmpty();
    }

    @Test
    void aHomeThatMovesAwayAndBackWithNoWriteStaysArchived() {
        TenantEntry tenant = cluster.put("t", 1);
        long id = set(WEEK);
        eventually(() -> snapshots(id, tenant).size() == 1);
        long position = write(tenant, 20);

        int first = tenant.home();
        for (int home : List.of(first % 3 + 1, first)) {
            cluster.wish(tenant, home, List.of(home));
            cluster.world.runFor(10_000);
        }
        cluster.world.runFor(20_000);

        assertThat(status().tenants())
                .extracting(BackupStatus.Tenant::archivedTo)
                .containsExactly(position);
    }

    @Test
    void idleTenantsCostTheArchiveAlmostNoCalls() {
        List<TenantEntry> tenants =
                IntStream.range(0, 300).mapToObj(i -> cluster.put("t" + i, 1)).toList();
        set(WEEK);
        cluster.world.runFor(15_000);
        assertThat(status().tenants()).hasSameSizeAs(tenants).allMatch(tenant -> tenant.newest() != null);

        long before = store.calls();
        cluster.world.runFor(60_000);
        assertThat(store.calls() - before).isLessThan(60);
    }

    @Test
    void pruningKeepsTheLastSnapshotFromBeforeTheWindow() {
        TenantEntry tenant = cluster.put("t", 2);
        long id = set(Duration.ofDays(2));
        eventually(() -> snapshots(id, tenant).size() == 1);
        List<Long> positions =
                IntStream.range(0, 4).mapToObj(_ -> passADay(id, tenant)).toList();

        // The snapshots are 75, 50, 25 and 0 hours old.
        assertThat(snapshots(id, tenant)).extracting(SavedSnapshot::position).isEqualTo(positions.subList(1, 4));
        assertThat(await(archive.snapshots(id, tenant.lineage().id())).unfinished())
                .isEmpty();
        assertThat(verify(null).failures()).isEmpty();
    }

    @Test
    void aSoundSnapshotIsNotPrunedInFavourOfADamagedOne() {
        TenantEntry tenant = cluster.put("t", 1);
        long id = set(Duration.ofHours(1));
        eventually(() -> snapshots(id, tenant).size() == 1);
        SavedSnapshot sound = snapshots(id, tenant).getFirst();
        write(tenant, 3);
        now(null, null);
        store.cutShort(
                objects(ArchivePaths.parts(snapshots(id, tenant).getLast().id()))
                        .getFirst());

        jumpClocks(Duration.ofHours(2));
        awaitProblem("archive_damaged");
        eventually(() -> snapshots(id, tenant).size() == 3);
        assertThat(snapshots(id, tenant)).startsWith(sound);

        jumpClocks(Duration.ofHours(2));
        eventually(() -> snapshots(id, tenant).size() == 1);
        assertThat(verify(null).failures()).isEmpty();
        eventually(() -> problems().isEmpty());
    }

    @Test
    void oneWrongClockExpiresNothing() {
        TenantEntry tenant = cluster.put("t", 1);
        long id = set(Duration.ofHours(1));
        eventually(() -> snapshots(id, tenant).size() == 1);
        write(tenant, 3);
        now(null, null);
        List<SavedSnapshot> before = snapshots(id, tenant);

        controlLeader().jumpWallClock(Duration.ofDays(30).toMillis());
        cluster.world.runFor(60_000);

        assertThat(snapshots(id, tenant)).containsAll(before);
    }

    @Test
    void aFullArchiveIsListedAndHoldsUpNoWrite() {
        long id = set(WEEK);
        cluster.world.runFor(1_000);
        store.setFull(true);
        TenantEntry tenant = cluster.put("t", 2);

        long began = cluster.world.millis();
        long position = write(tenant, 20);
        assertThat(cluster.world.millis() - began).isLessThan(1_000);
        awaitProblem("archive_full");
        awaitProblem("backup_behind");
        assertThat(status().tenants().getFirst().error()).contains("is full");
        assertThat(now(null, null).failures()).singleElement().asString().contains("is full");

        store.setFull(false);
        eventually(() -> problems().isEmpty());
        assertThat(snapshots(id, tenant)).extracting(SavedSnapshot::position).containsExactly(position);
    }

    @Test
    void anIdleClusterNoticesThatItsArchiveIsUnreachable() {
        set(WEEK);
        store.setUnreachable(true);
        awaitProblem("archive_unreachable");
        store.setUnreachable(false);
        eventually(() -> problems().isEmpty());
    }

    @Test
    void anEmptiedArchiveTakesNothingUntilItIsSetAgain() {
        TenantEntry tenant = cluster.put("t", 1);
        long first = set(WEEK);
        assertThat(set(WEEK)).isEqualTo(first);
        cluster.world.runFor(10_000);

        store.names().forEach(store::lose);
        write(tenant, 3);
        awaitProblem("archive_damaged");
        assertThat(store.names()).isEmpty();

        // A directory that is not mounted looks the same.
        assertThatThrownBy(() -> set(WEEK)).hasMessageContaining("--abandon");
        assertThat(store.names()).isEmpty();

        long second = backups(service -> service.set(URL, OptionalLong.empty(), true, TimeLimit.NONE))
                .cluster();
        assertThat(second).isNotEqualTo(first);
        eventually(() -> problems().isEmpty() && snapshots(second, tenant).size() == 1);
    }

    @Test
    void strayFilesDoNotMakeABareMountPointTheArchive() {
        set(WEEK);
        cluster.world.runFor(10_000);
        store.names().forEach(store::lose);
        await(cluster.world.addMachine("admin").start().stores().open(URL).create("NOT_MOUNTED", new byte[1]));

        assertThatThrownBy(() -> set(WEEK)).hasMessageContaining("--abandon");
    }

    @Test
    void anUnreachablePlaceIsNotSet() {
        store.setUnreachable(true);
        assertThatThrownBy(() -> set(WEEK)).hasMessageContaining("the archive /archive is unreachable");
        assertThat(status().setting()).isEqualTo(BackupSetting.NONE);
    }

    @Test
    void aPlaceThatOneNodeDoesNotShareIsNotSetAndTakesNoSnapshot() {
        TenantEntry tenant = cluster.put("t", 1);
        cluster.world.machine("n2").setSeesStores(false);
        assertThatThrownBy(() -> set(WEEK)).hasMessageContaining("n2 cannot read what n0 wrote");
        assertThat(status().setting()).isEqualTo(BackupSetting.NONE);

        cluster.world.machine("n2").setSeesStores(true);
        set(WEEK);
        now(null, null);
        String leader = cluster.lastingLeaderOfHome(tenant);
        cluster.world.machine(leader).setSeesStores(false);
        long position = write(tenant, 3);
        awaitProblem("archive_damaged");

        assertThat(cluster.world.store(leader + ":" + URL).names()).isEmpty();
        assertThat(status().tenants().getFirst().archivedTo()).isLessThan(position);
    }

    @Test
    void aTenantWhoseCreationWasCutShortIsNoProblem() {
        int home = cluster.put("t", 1).home();
        set(WEEK);
        cluster.wish(new Change.TenantAsked("unborn", 7, home, 1));
        cluster.world.runFor(120_000);

        assertThat(problems()).isEmpty();
        assertThat(now(null, null).failures()).isEmpty();
        assertThat(verify(null).failures()).isEmpty();

        RestoreFixture heir = new RestoreFixture(cluster).elsewhere();
        assertThat(heir.restore(ArchiveScenes.ALL).name()).isEqualTo("t");

        cluster.put("unborn", 1);
        cluster.world.runFor(7_000);
        assertThat(status().tenants())
                .extracting(BackupStatus.Tenant::archivedTo)
                .containsExactly(1L, 1L);
    }

    @Test
    void aFlakyArchiveGetsEverySnapshotInTheEndAndKeepsNoLitter() {
        List<TenantEntry> tenants = IntStream.range(0, 12)
                .mapToObj(i -> cluster.put("t" + i, 1 + i % 3))
                .toList();
        tenants.forEach(tenant -> write(tenant, 5));
        long id = set(WEEK);
        store.setFailureRate(0.5);
        cluster.world.runFor(60_000);
        store.setFailureRate(0);
        cluster.world.runFor(240_000);

        assertThat(verify(null).failures()).isEmpty();
        assertThat(tenants)
                .allMatch(tenant -> await(archive.snapshots(id, tenant.lineage().id()))
                        .unfinished()
                        .isEmpty());
    }

    /** As when a leader with a right clock died in a snapshot, and one with a slow clock took the next. */
    @Test
    void anIdleTenantsLitterGoesThoughItIsDatedAfterItsSnapshot() {
        TenantEntry tenant = cluster.put("t", 1);
        long lineage = tenant.lineage().id();
        long id = set(Duration.ofSeconds(30));
        eventually(() -> snapshots(id, tenant).size() == 1);
        long later = snapshots(id, tenant).getFirst().id().begunMillis() + 1;
        await(archive.put(
                ArchivePaths.parts(SnapshotId.begin(id, lineage, later, new Random(1))) + "0", new ByteWriter()));
        assertThat(await(archive.snapshots(id, lineage)).unfinished()).hasSize(1);
        controlLeader().kill();
        cluster.startStopped();

        eventually(() -> await(archive.snapshots(id, lineage)).unfinished().isEmpty());

        SavedSnapshot newest = snapshots(id, tenant).getLast();
        cluster.world.runFor(120_000);
        assertThat(snapshots(id, tenant)).containsExactly(newest);
    }

    @Test
    void verifyNamesEachDamagedObjectAndANewSnapshotFollows() {
        TenantEntry tenant = cluster.put("t", 2);
        write(tenant, 10);
        long id = set(WEEK);
        eventually(() -> snapshots(id, tenant).size() == 1);
        String part = objects(
                        ArchivePaths.parts(snapshots(id, tenant).getFirst().id()))
                .getLast();
        store.damage(part);

        assertThat(verify(null).failures()).singleElement().asString().contains(part + " fails its checksum");
        awaitProblem("archive_damaged");
        eventually(() -> snapshots(id, tenant).size() == 2);

        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();
        awaitProblem("archive_damaged");
    }

    @Test
    void aRestoredClusterNeitherWritesNorPrunesUntilItIsSet() {
        TenantEntry tenant = cluster.put("t", 1);
        long first = set(Duration.ofHours(1));
        write(tenant, 3);
        now(null, null);
        cluster.wish(new Change.BackupSet(status().setting(), status().setting().readOnly()));
        cluster.world.runFor(3_000);
        List<String> before = store.names();

        write(tenant, 3);
        assertThat(revoke(newKey("t"))).contains(false);
        jumpClocks(WEEK);
        assertThat(problems()).extracting(Problem::kind).containsExactly("no_backup");
        assertThatThrownBy(() -> now(null, null)).hasMessageContaining("writes to no archive");
        assertThat(verify(null).failures()).isEmpty();
        assertThat(store.names()).isEqualTo(before);

        long second = set(Duration.ofHours(1));
        eventually(() -> snapshots(second, tenant).size() == 1);
        jumpClocks(WEEK);
        assertThat(second).isGreaterThan(first);
        assertThat(objects(ArchivePaths.number(first))).isEqualTo(before);
        assertThat(registers().find("t", 0).getFirst().cluster()).isEqualTo(second);
    }

    @Test
    void turningItOffEndsTheWriting() {
        TenantEntry tenant = cluster.put("t", 1);
        set(WEEK);
        now(null, null);
        backups(service -> service.turnOff(TimeLimit.NONE));
        cluster.world.runFor(3_000);
        List<String> before = store.names();

        write(tenant, 3);
        assertThat(revoke(newKey("t"))).isEmpty();
        jumpClocks(OVER_A_DAY);

        assertThat(store.names()).isEqualTo(before);
        assertThat(problems()).isEmpty();
    }

    @Test
    void aSnapshotElsewhereNeedsNoArchiveAndHasNoKeys() {
        TenantEntry tenant = cluster.put("t", 2);
        cluster.put("other", 1);
        newKey("t");
        var result = new JobProgress.Result("t", write(tenant, 5));

        assertThat(now("t", URL).results()).containsExactly(result);

        assertThat(verify(URL).results()).containsExactly(result);
        assertThat(registers().names()).containsExactly("t");
        assertThat(registers().find("t", 0))
                .singleElement()
                .matches(found -> found.isLone() && found.keys().isEmpty());
        assertThat(verify("/nothing").failures()).containsExactly("there is no archive at /nothing");
        assertThatThrownBy(() -> now("nobody", URL)).hasMessageContaining("there is no tenant named nobody");
    }

    /** Gives the position of the day's snapshot. */
    private long passADay(long id, TenantEntry tenant) {
        long position = write(tenant, 3);
        jumpClocks(OVER_A_DAY);
        eventually(() -> snapshots(id, tenant).getLast().position() == position);
        cluster.world.runFor(5_000);
        return position;
    }
}
