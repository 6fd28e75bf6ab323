package io.idgraph.node;

import static io.idgraph.node.TestCluster.CALL_MILLIS;
import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.Archives;
import io.idgraph.backup.archive.Registers;
import io.idgraph.cluster.api.BackupService;
import io.idgraph.cluster.api.BackupStatus;
import io.idgraph.cluster.api.JobProgress;
import io.idgraph.cluster.api.SavedSnapshot;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.platform.GroupCommit;
import io.idgraph.platform.Problem;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.SimulatedStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/** A simulated cluster and its archive, as an operator sees them. */
class BackupFixture {
    static final String URL = "/archive";

    final TestCluster cluster;
    final SimulatedStore store;
    final Archives outsider;
    final Archive archive;
    private long clock;

    BackupFixture() {
        this(ShardSettings.defaults());
    }

    BackupFixture(ShardSettings shards) {
        cluster = new TestCluster(new NodeSettings(
                ReplicationSettings.defaults(), ControlSettings.defaults(), shards, GroupCommit.Settings.DEFAULT));
        store = cluster.world.store(URL);
        outsider = new Archives(cluster.world.addMachine("operator").start(), () -> BackupSetting.NONE);
        archive = outsider.open(URL);
    }

    <T> T await(CompletableFuture<T> call) {
        return cluster.world.await(call, CALL_MILLIS);
    }

    <T> T backups(Function<BackupService, CompletableFuture<T>> call) {
        return await(call.apply(running().findFirst().orElseThrow().backups()));
    }

    long set(Duration keep) {
        return backups(service -> service.set(URL, OptionalLong.of(keep.toMillis()), TimeLimit.NONE))
                .cluster();
    }

    BackupStatus status() {
        return backups(service -> service.status(TimeLimit.NONE));
    }

    JobProgress now(String tenant, String url) {
        return follow((service, job) -> service.snapshot(job, tenant, url, TimeLimit.NONE));
    }

    JobProgress verify(String url) {
        return follow((service, job) -> service.verify(job, url, TimeLimit.NONE));
    }

    /** Gives the last position. */
    long write(TenantEntry tenant, int events) {
        for (int i = 0; i < events; i++) {
            clock++;
            cluster.write("n0", tenant, link(clock, "cookie:c" + clock, "login:u" + clock / 3));
        }
        return cluster.call("n0", service -> service.describe(tenant)).position();
    }

    KeyEntry newKey(String tenant) {
        return await(cluster.administration("n0").createKey(tenant, KeyHash.of("key" + ++clock), KeyScope.READ, ""));
    }

    /** Whether the revocation was said to be archived. */
    Optional<Boolean> revoke(KeyEntry key) {
        await(cluster.administration("n0").revokeKey(key.tenant(), key.id()));
        return backups(service -> service.areKeysArchived(TimeLimit.NONE));
    }

    Registers registers() {
        return await(Registers.read(archive));
    }

    List<SavedSnapshot> snapshots(long id, TenantEntry tenant) {
        return await(archive.snapshots(id, tenant.lineage().id())).saved();
    }

    List<String> objects(String prefix) {
        return store.names().stream().filter(name -> name.startsWith(prefix)).toList();
    }

    List<Problem> problems() {
        return running().flatMap(node -> node.problems().stream()).toList();
    }

    void awaitProblem(String kind) {
        eventually(() -> problems().stream().anyMatch(problem -> problem.kind().equals(kind)));
    }

    void eventually(BooleanSupplier condition) {
        for (int seconds = 0; !condition.getAsBoolean(); seconds++) {
            assertThat(seconds).as("seconds waited, with %s", problems()).isLessThan(200);
            cluster.world.runFor(1_000);
        }
    }

    /** As if the cluster had been idle for that long. */
    void jumpClocks(Duration span) {
        cluster.nodeMachines().forEach(machine -> machine.jumpWallClock(span.toMillis()));
        cluster.world.runFor(20_000);
    }

    Machine controlLeader() {
        return cluster.world.machine(running()
                .findFirst()
                .orElseThrow()
                .replicas()
                .group(ShardEntry.CONTROL_GROUP)
                .leader());
    }

    private Stream<Node> running() {
        return cluster.nodeMachines().stream().filter(Machine::isRunning).map(machine -> cluster.node(machine.name()));
    }

    private JobProgress follow(BiFunction<BackupService, String, CompletableFuture<JobProgress>> call) {
        String job = "job" + ++clock;
        JobProgress progress;
        do {
            progress = backups(service -> call.apply(service, job));
        } while (!progress.done());
        return progress;
    }
}
