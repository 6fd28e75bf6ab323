package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.archive.LogExtent;
import io.idgraph.backup.logarchive.ArchivedLog;
import io.idgraph.backup.logarchive.LogObjectName;
import io.idgraph.backup.snapshot.SnapshotManifest;
import io.idgraph.cluster.api.BackupStatus;
import io.idgraph.cluster.api.JobProgress;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.cluster.api.SavedSnapshot;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever is pruned and whatever fails, all that the archive is said to have can be restored. */
class BackupWindowTest extends BackupFixture {
    private static final Duration KEEP = Duration.ofHours(6);

    private final RestoreFixture restores = new RestoreFixture(cluster);

    /** What a tenant held at a time. */
    private record Moment(String tenant, long wallMillis, long position, Set<?> profiles) {}

    BackupWindowTest() {
        super(ShardSettings.defaults().withEventsKept(50));
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("backup.seeds", 3));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyMomentOfTheWindowOutlastsFaultsAndPruning(long seed) {
        var random = new Random(seed);
        cluster.world.runFor(random.nextInt(5_000));
        List<TenantEntry> tenants = List.of(restores.tenant("whole", 1), restores.tenant("spread", 3));
        long id = set(KEEP);
        assertThat(now(null, null).failures()).isEmpty();
        List<Moment> moments = new ArrayList<>();

        for (int round = 0; round < 24; round++) {
            for (TenantEntry tenant : tenants) {
                cluster.write("n0", restores.find(tenant.name()), RestoreFixture.history(round * 30, round * 30 + 30));
                moments.add(new Moment(
                        tenant.name(), wallMillis(), restores.describe(tenant).position(), restores.export(tenant)));
            }
            injectAFault(random, restores.find(tenants.get(random.nextInt(2)).name()));
            assertStatusIsTrue("/copy" + round);
            if (round % 2 == 1) {
                jumpClocks(Duration.ofMinutes(random.nextInt(300)));
            }
        }
        mendStore();
        eventually(() -> problems().isEmpty() && status().tenants().stream().allMatch(BackupWindowTest::isCaughtUp));
        cluster.world.runFor(180_000);

        assertThat(verify(null).failures()).isEmpty();
        long windowStart = wallMillis() - KEEP.toMillis();
        assertPruned(id, tenants, windowStart);
        List<Moment> kept = moments.stream()
                .filter(moment -> moment.wallMillis() >= windowStart)
                .toList();
        assertThat(kept).isNotEmpty();
        for (Moment moment : kept) {
            var request = RestoreRequest.ofOne(
                    URL, moment.tenant(), moment.position(), moment.tenant() + moment.position(), 0);
            assertThat(restores.export(restores.restore(request))).isEqualTo(moment.profiles());
        }
    }

    @Test
    void aGapInTheLogIsMadeUpForByASnapshot() {
        TenantEntry tenant = restores.tenant("t", 1);
        long id = set(KEEP);
        now(null, null);
        cluster.nodeMachines()
                .forEach(machine -> machine.drive().fill(1 << 30)); // Too little to hold a log for the archive.
        store.setUnreachable(true);
        for (int i = 0; i < 40; i++) {
            cluster.write("n0", tenant, RestoreFixture.history(i * 500, i * 500 + 500));
        }
        long position = restores.describe(tenant).position();
        awaitProblem("backup_behind");
        assertThat(status().tenants().getFirst().archivedTo()).isEqualTo(1);

        store.setUnreachable(false);
        eventually(() -> problems().isEmpty() && isCaughtUp(status().tenants().getFirst()));

        assertThat(snapshots(id, tenant)).extracting(SavedSnapshot::position).endsWith(position);
        assertThat(restores.export(restores.restore(RestoreFixture.one("t", "copy", 0))))
                .isEqualTo(restores.export(tenant));
    }

    @Test
    void verifyFindsEachKindOfHarmToTheLog() {
        TenantEntry tenant = restores.tenant("t", 1);
        long id = set(KEEP);
        now(null, null);
        for (int i = 0; i < 3; i++) {
            write(tenant, 2);
            cluster.world.runFor(6_000);
        }
        List<String> log = objects(ArchivePaths.logs(id));

        store.lose(log.getLast());
        assertThat(verify(null).failures()).singleElement().asString().contains("the log is missing up to position 7");
        eventually(() -> snapshots(id, tenant).getLast().position() == 7);
        assertThat(verify(null).results()).containsExactly(new JobProgress.Result("t", 7));

        store.damage(log.get(log.size() - 2));
        assertThat(verify(null).failures()).singleElement().asString().contains("fails its checksum");
        write(tenant, 2);
        cluster.world.runFor(6_000);
        store.lose(log.get(log.size() - 2));
        assertThat(verify(null).failures()).anyMatch(failure -> failure.contains("lacks the object before"));
        awaitProblem("archive_damaged");
    }

    private void assertPruned(long id, List<TenantEntry> tenants, long windowStart) {
        long oldest = windowStart;
        List<LogExtent> unneeded = new ArrayList<>();
        for (TenantEntry tenant : tenants) {
            List<Long> before = snapshots(id, tenant).stream()
                    .map(snapshot -> snapshot.id().begunMillis())
                    .filter(millis -> millis < windowStart)
                    .toList();
            assertThat(before).hasSize(1);
            oldest = Math.min(oldest, before.getFirst());
            unneeded.add(
                    await(SnapshotManifest.fetch(archive, snapshots(id, tenant).getFirst()))
                            .logBefore());
        }
        long tooOld = oldest - Duration.ofMinutes(90).toMillis();
        for (int shard : await(LogObjectName.shards(archive, id))) {
            List<LogObjectName> names = await(LogObjectName.list(archive, id, shard));
            List<LogObjectName> old =
                    names.stream().filter(name -> name.millis() < tooOld).toList();
            if (!old.isEmpty()) {
                assertIsOneUncountedUpload(old, names, oldest, unneeded);
            }
        }
    }

    /**
     * If the clocks jump between an upload and its count, the next snapshot needs that number. Only a shard's last upload
     * before the snapshot can be such a one, whatever the manifests say.
     */
    private void assertIsOneUncountedUpload(
            List<LogObjectName> old, List<LogObjectName> ofShard, long snapshotMillis, List<LogExtent> unneeded) {
        long last = LogObjectName.countOf(ofShard.stream()
                        .filter(name -> name.millis() < snapshotMillis)
                        .toList())
                - 1;
        assertThat(unneeded).anyMatch(log -> log.objectsOf(old.getFirst().shard()) == last);
        assertThat(old).anyMatch(name -> name.sequence() == last);
        assertThat(old).filteredOn(name -> name.sequence() != last).allSatisfy(keeperOfNumber -> {
            assertThat(keeperOfNumber.sequence()).isEqualTo(last - 1);
            assertThat(await(ArchivedLog.lastPositions(archive, keeperOfNumber)))
                    .isEmpty();
        });
    }

    private void injectAFault(Random random, TenantEntry tenant) {
        switch (random.nextInt(8)) {
            case 0 -> store.setFull(true);
            case 1 -> store.setUnreachable(true);
            case 2 -> store.setFailureRate(0.3);
            case 3 -> restart(controlLeader(), random);
            case 4 -> restart(cluster.nodeMachines().get(random.nextInt(3)), random);
            case 5 -> {
                List<ClusterView.Shard> shards =
                        cluster.administration("n0").cachedCluster().shards();
                int home = shards.get(random.nextInt(shards.size())).id();
                cluster.moveHome(tenant, home, tenant.isMeantToBeWhole() ? List.of(home) : tenant.wantedShards());
            }
            default -> mendStore();
        }
        cluster.world.runFor(random.nextInt(8_000));
    }

    private void restart(Machine machine, Random random) {
        machine.kill();
        cluster.world.runFor(random.nextInt(4_000));
        cluster.startStopped();
    }

    private void mendStore() {
        store.setFull(false);
        store.setUnreachable(false);
        store.setFailureRate(0);
    }

    /** A copy of the archive stands for what is left if the cluster is destroyed now. */
    private void assertStatusIsTrue(String copy) {
        BackupStatus status = status();
        store.copyTo(cluster.world.store(copy));
        JobProgress checked = verify(copy);
        Map<String, Long> reached = checked.results().stream()
                .collect(Collectors.toMap(JobProgress.Result::tenant, JobProgress.Result::position));
        // A home that has moved can be ahead of its former shard.
        assertThat(checked.failures()).allMatch(failure -> failure.contains("has a gap"));
        for (BackupStatus.Tenant tenant : status.tenants()) {
            if (tenant.archivedTo() != null) {
                assertThat(reached.get(tenant.name())).isGreaterThanOrEqualTo(tenant.archivedTo());
            }
        }
    }

    private static boolean isCaughtUp(BackupStatus.Tenant tenant) {
        return tenant.position() != null && tenant.position().equals(tenant.archivedTo());
    }

    private long wallMillis() {
        return cluster.world.machine("n0").wallMillis();
    }
}
