package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.ArchivedBars;
import io.idgraph.backup.archive.Archives;
import io.idgraph.backup.snapshot.SnapshotManifest;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.JobProgress;
import io.idgraph.cluster.api.Query;
import io.idgraph.cluster.api.RestoreProgress;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.ShardLoad;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.state.Tombstones;
import io.idgraph.graph.table.Keys;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.simulated.SimulatedStore;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A simulated cluster, with the calls that the tests of restores share. */
final class RestoreFixture {
    static final String URL = "/archive";

    final TestCluster cluster;
    private final Archives outsider;

    RestoreFixture() {
        this(new TestCluster(TestCluster.TINY));
    }

    RestoreFixture(TestCluster cluster) {
        this.cluster = cluster;
        outsider = new Archives(cluster.world.addMachine("outsider").start(), () -> BackupSetting.NONE);
    }

    static RestoreRequest one(String tenant, String as, int partitions) {
        return RestoreRequest.ofOne(URL, tenant, RestoreRequest.END, as, partitions);
    }

    /** For a lone snapshot whose tenant the cluster does not have. */
    static RestoreRequest lone(String tenant, String as, int partitions) {
        return one(tenant, as, partitions).acceptingLostErasures();
    }

    /** Few enough identifiers for merges, holds, retractions, blocks and splits, and long enough for many objects. */
    static Event[] history(int from, int to) {
        var random = new Random(from);
        return IntStream.range(from, to)
                .mapToObj(i -> {
                    String cookie = "cookie:" + "c".repeat(200) + random.nextInt(200);
                    String partner = (random.nextInt(3) == 0 ? "login:" : "device:") + random.nextInt(60);
                    return i % 40 == 39
                            ? operator(Op.BLOCK, "e" + i, i, cookie)
                            : i % 7 == 0
                                    ? operator(Op.UNLINK, "e" + i, i + 200, cookie, partner)
                                    : link(i, cookie, partner);
                })
                .toArray(Event[]::new);
    }

    SimulatedStore store() {
        return cluster.world.store(URL);
    }

    /** Another cluster, which finds a copy of this one's archive. */
    RestoreFixture elsewhere(TestCluster other) {
        var fixture = new RestoreFixture(other);
        store().copyTo(fixture.store());
        return fixture;
    }

    RestoreFixture elsewhere() {
        return elsewhere(new TestCluster(TestCluster.TINY));
    }

    /** Without automatic retries, which come at moments of their own in each copy. */
    TenantEntry tenant(String name, int partitions) {
        cluster.call(
                "n0", service -> service.putTenant(name, new PolicyChange(null, null, null, false, null, partitions)));
        cluster.world.runFor(partitions == 1 ? 0 : 10_000); // Until it has spread.
        return find(name);
    }

    TenantEntry find(String name) {
        return cluster.call("n0", service -> service.tenant(name));
    }

    boolean exists(String name) {
        return cluster.failureOf("n0", service -> service.tenant(name)) != Failure.UNKNOWN_TENANT;
    }

    /** From now on the cluster archives by itself. Every tenant has a snapshot on return. */
    void archive() {
        cluster.world.await(cluster.node("n0").backups().set(URL, OptionalLong.empty(), TimeLimit.NONE), 10_000);
        snapshotAll();
    }

    void snapshotAll() {
        assertThat(cluster.world.await(beginSnapshots(), 600_000).failures()).isEmpty();
    }

    CompletableFuture<JobProgress> beginSnapshots() {
        return snapshot("n0", newJob(), null, null);
    }

    CompletableFuture<JobProgress> beginLoneSnapshot(String node, TenantEntry tenant) {
        return snapshot(node, newJob(), tenant.name(), URL);
    }

    SnapshotManifest loneSnapshot(TenantEntry tenant) {
        assertThat(cluster.world.await(beginLoneSnapshot("n1", tenant), 60_000).failures())
                .isEmpty();
        Archive archive = outsider.open(URL);
        return cluster.world.await(
                archive.clusters()
                        .thenCompose(all -> archive.snapshots(
                                all.getLast(), tenant.lineage().id()))
                        .thenCompose(listing ->
                                SnapshotManifest.fetch(archive, listing.saved().getLast())),
                60_000);
    }

    void saveHorizons(TenantEntry tenant, Horizons horizons) {
        var pages = new ByteWriter();
        ArchivedBars.writePage(new Tombstones(horizons, List.of()), pages);
        Archive archive = outsider.open(URL);
        cluster.world.await(
                archive.clusters()
                        .thenCompose(all -> new ArchivedBars(
                                        archive, all.getLast(), tenant.lineage().id())
                                .add(
                                        ArchivedBars.Name.unchained(
                                                Integer.MAX_VALUE,
                                                ArchivedBars.Kind.SMALL,
                                                cluster.world.random().nextLong()),
                                        pages)),
                60_000);
    }

    private String newJob() {
        return "job" + cluster.world.random().nextInt(Integer.MAX_VALUE);
    }

    private CompletableFuture<JobProgress> snapshot(String node, String job, String tenant, String url) {
        return cluster.node(node)
                .backups()
                .snapshot(job, tenant, url, TimeLimit.NONE)
                .thenCompose(progress -> progress.done()
                        ? CompletableFuture.completedFuture(progress)
                        : snapshot(node, job, tenant, url));
    }

    String begin(String node, RestoreRequest request) {
        return cluster.service(node).beginRestore(request);
    }

    /** Asks through another node than the one that runs it. */
    RestoreProgress await(String node, String id) {
        List<RestoreProgress.Result> results = new ArrayList<>();
        RestoreProgress progress;
        long deadline = cluster.world.millis() + 600_000;
        do {
            assertThat(cluster.world.millis()).isLessThan(deadline);
            progress = cluster.call(node, service -> service.restoreProgress(id, results.size()));
            results.addAll(progress.results());
        } while (!progress.done());
        return new RestoreProgress(true, 1, progress.error(), results);
    }

    RestoreProgress run(RestoreRequest request) {
        return await("n0", begin("n2", request));
    }

    TenantEntry restore(RestoreRequest request) {
        RestoreProgress ended = run(request);
        assertThat(ended.error()).isNull();
        assertThat(ended.results())
                .singleElement()
                .extracting(RestoreProgress.Result::error)
                .isNull();
        return find(ended.results().getFirst().tenant());
    }

    /** Why the restore, or its only tenant, has failed. */
    String failureOf(RestoreRequest request) {
        RestoreProgress ended = run(request);
        return ended.error() != null
                ? ended.error()
                : ended.results().getFirst().error();
    }

    TenantInfo describe(TenantEntry tenant) {
        return cluster.call("n0", service -> service.describe(tenant));
    }

    Set<ProfileView> export(TenantEntry tenant) {
        IdentityService.Export export = cluster.call("n0", service -> service.export(tenant));
        return Stream.generate(() -> cluster.call("n0", _ -> export.next()))
                .takeWhile(Objects::nonNull)
                .flatMap(List::stream)
                .collect(Collectors.toSet());
    }

    /** Where each of the first IDs leads, redirects included. */
    List<String> followIds(TenantEntry tenant) {
        var ids = new ProfileIds(new Keys(tenant.seed()));
        long first = export(tenant).stream()
                .mapToLong(profile -> ids.counter(profile.id()))
                .min()
                .orElse(1);
        return LongStream.range(Math.max(1, first - 50), first + 300)
                .mapToObj(id -> cluster.call(
                        "n0",
                        service -> service.read(tenant, Query.profile(ids.text(id), true), IdentityService.LATEST)))
                .map(answer -> answer.toString().replaceFirst("asOf=\\d+", ""))
                .toList();
    }

    /** The tenants and stand-ins that hold any memory on any node. */
    Set<Integer> tenantsInMemory() {
        return cluster.nodeMachines().stream()
                .flatMap(machine -> cluster.node(machine.name()).loads().stream())
                .flatMap(shard -> shard.tenants().stream())
                .filter(part -> part.size().bytes() > 0)
                .map(ShardLoad.TenantLoad::tenant)
                .collect(Collectors.toSet());
    }
}
