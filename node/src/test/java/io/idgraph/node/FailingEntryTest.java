package io.idgraph.node;

import static io.idgraph.node.TestCluster.CALL_MILLIS;
import static io.idgraph.node.TestCluster.identifiers;
import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.FaultyRelease;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.ShardLoad;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.result.Change;
import io.idgraph.graph.result.Status;
import io.idgraph.platform.GroupCommit;
import io.idgraph.platform.InternalErrors;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.rpc.Failure;
import io.idgraph.simulated.Machine;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A committed entry that throws halfway through, as a bug in the rules would. */
class FailingEntryTest {
    private final TestCluster cluster = new TestCluster(new NodeSettings(
            ReplicationSettings.tiny(),
            ControlSettings.defaults(),
            ShardSettings.tiny().withEventsKept(1_000),
            GroupCommit.Settings.DEFAULT));

    @Test
    void itsTenantIsSetAsideOnEveryReplicaAndStartWhileNeighboursAreServed() {
        TenantEntry tenant = cluster.put("t", 1);
        TenantEntry neighbour = neighbourOf(tenant);
        long acknowledged =
                cluster.write("n0", tenant, link(1, "cookie:a", "cookie:b")).position(0);

        commitBrokenBatch(tenant);

        for (int start = 0; start < 3; start++) {
            for (int i = 0; i < 100; i++) {
                cluster.write("n1", neighbour, link(1, "cookie:n" + i)); // Enough for checkpoints.
            }
            cluster.awaitSetAside(true);
            for (String node : List.of("n0", "n1", "n2")) {
                var query = Query.resolve(identifiers("cookie:a"), true);
                var batch = EventBatch.of(List.of(link(2, "cookie:c")));
                assertThat(cluster.failureOf(node, service -> service.read(tenant, query, 0)))
                        .isEqualTo(Failure.SET_ASIDE);
                assertThat(cluster.failureOf(node, service -> service.write(tenant, "", batch)))
                        .isEqualTo(Failure.SET_ASIDE);
                assertThat(cluster.node(node).problems())
                        .anyMatch(problem -> problem.message().endsWith("idgraph tenant recover t"));
            }
            cluster.nodeMachines().forEach(Machine::kill);
            cluster.startStopped();
        }

        cluster.awaitSetAside(true);
        cluster.world.runFor(2_000);
        assertThat(cluster.recover(tenant, false).logEnd())
                .as("nothing of the entry is left")
                .isEqualTo(acknowledged);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void recoveryGivesTheSameLogChangesAndIdsAndFreesTheOldRecords(int partitions) {
        TenantEntry tenant = cluster.put("t", partitions);
        var random = new SplittableRandom(1);
        for (int i = 0; i < 200; i++) {
            String login = "login:u" + random.nextInt(30);
            String cookie = "cookie:c" + random.nextInt(30);
            cluster.write(
                    "n0",
                    tenant,
                    link(i, login, cookie),
                    operator(Op.UNLINK, "u" + i, i, login, "cookie:c" + random.nextInt(30)));
        }
        cluster.world.runFor(2_000);
        List<LogEntry> log = cluster.log("n0", tenant, 0, 10_000);
        List<Change> changes = changesOf(tenant);
        long leastBytesBefore =
                loadsOf(tenant).mapToLong(ShardLoad.TenantLoad::bytes).min().orElseThrow();
        assertThat(cluster.failureOf("n0", service -> service.recover(tenant, RecoveryRequest.DISCARD)))
                .isEqualTo(Failure.CONFLICT);
        commitBrokenBatch(tenant);
        cluster.awaitSetAside(true);

        cluster.recover(tenant, false);

        TenantEntry recovered = cluster.call("n2", service -> service.tenant("t"));
        assertThat(cluster.log("n2", recovered, 0, 10_000)).startsWith(log.toArray(LogEntry[]::new));
        assertThat(changesOf(recovered)).startsWith(changes.toArray(Change[]::new));
        cluster.awaitSetAside(false);
        cluster.world.runFor(6_000);
        assertThat(loadsOf(tenant)).allMatch(load -> load.homeMoves() == -1 && load.bytes() < leastBytesBefore);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void recoveriesKeepTheIdsThatSeveralLeadersGave(int partitions) {
        TenantEntry tenant = cluster.put("t", partitions);
        List<String> people = new ArrayList<>();
        for (int recovery = 0; recovery < 2; recovery++) {
            for (int leader = 0; leader < 3; leader++) {
                cluster.nodeMachines().forEach(Machine::kill);
                cluster.startStopped();
                cluster.put("t", partitions);
                people.add("login:u" + people.size());
                cluster.write("n0", tenant, link(1, people.getLast()));
            }
            String[] logins = people.toArray(String[]::new);
            var before = cluster.resolve("n0", tenant, IdentityService.LATEST, logins)
                    .profiles();
            commitBrokenBatch(tenant);
            cluster.awaitSetAside(true);

            cluster.recover(tenant, false);

            cluster.awaitSetAside(false);
            tenant = cluster.call("n2", service -> service.tenant("t"));
            assertThat(cluster.resolve("n2", tenant, IdentityService.LATEST, logins)
                            .profiles())
                    .isEqualTo(before);
        }
    }

    @Test
    void anEntryThatFailsOnOneSliceCanBeRecoveredFromToo() {
        TenantEntry tenant = cluster.put("t", 4);
        cluster.world.runFor(10_000);
        cluster.write("n0", tenant, link(1, "cookie:a", "cookie:b"));
        var before = cluster.resolve("n0", tenant, IdentityService.LATEST, "cookie:a")
                .profiles();

        commit(tenant, tenant.home() % 4 + 1, Command.Kind.WRITE_SET, new byte[0]);
        cluster.awaitSetAside(true);
        cluster.recover(tenant, false);

        TenantEntry recovered = cluster.call("n2", service -> service.tenant("t"));
        assertThat(cluster.resolve("n2", recovered, IdentityService.LATEST, "cookie:b")
                        .profiles())
                .isEqualTo(before);
        cluster.awaitSetAside(false);
    }

    @Test
    void aWholeTenantWhoseLogHasExpiredKeepsItsProfilesAndRetractions() {
        TenantEntry tenant = cluster.put("t", 1);
        cluster.write(
                "n0",
                tenant,
                link(1, "cookie:kept", "cookie:b"),
                operator(Op.UNLINK, "u", 2, "cookie:kept", "cookie:c"));
        long last = outgrowTheLog(tenant);
        var before = cluster.resolve("n0", tenant, IdentityService.LATEST, "cookie:kept")
                .profiles();

        TenantEntry recovered = breakAndRecoverWithTheSameCounts(tenant);

        assertThat(cluster.failureOf("n0", service -> service.changes(recovered, last - 1, 10)))
                .isEqualTo(Failure.GONE);
        assertThat(cluster.log("n0", recovered, last, 10)).hasSize(1);
        cluster.awaitSetAside(false);
        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();
        cluster.moveHome(recovered, recovered.home() % 4 + 1, List.of(1, 2, 3, 4));
        assertThat(cluster.resolve("n0", recovered, IdentityService.LATEST, "cookie:kept")
                        .profiles())
                .isEqualTo(before);
        assertThat(cluster.write("n0", recovered, link(1, "cookie:kept", "cookie:c"))
                        .status(0))
                .isEqualTo(Status.STALE);
    }

    @Test
    void aCopyThatACorrectedReleaseFinishesShowsOnePosition() {
        TenantEntry tenant = cluster.put("t", 1);
        long last = outgrowTheLog(tenant);
        List<String> late =
                IntStream.range(0, 100).mapToObj(i -> "cookie:late" + i).toList();
        var batch = EventBatch.of(late.stream().map(cookie -> link(5, cookie)).toList());
        var body = new ByteWriter().add(batch::writeTo);
        var failing = Command.of(Command.Kind.EVENTS, new TenantRef(tenant.id(), tenant.seed()), body);
        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStoppedWithoutWaiting();
        cluster.nodeMachines()
                .forEach(machine -> FaultyRelease.failOn(failing, tenant.home(), cluster.node(machine.name())));
        cluster.startStopped();
        cluster.world.runFor(10_000);
        commit(tenant, tenant.home(), Command.Kind.EVENTS, body.toBytes());
        cluster.awaitSetAside(true);
        long half = cluster.graphBytes("n0") / 2;
        var interrupted = cluster.service("n1").recover(tenant, RecoveryRequest.EXACT);
        assertThat(cluster.world.runUntil(() -> cluster.graphBytes("n0") > 3 * half, CALL_MILLIS))
                .isTrue();
        assertThat(interrupted).isNotDone();
        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();

        assertThat(cluster.recover(tenant, false).logEnd()).isEqualTo(last + late.size());

        TenantEntry recovered = cluster.call("n2", service -> service.tenant("t"));
        assertThat(late)
                .allSatisfy(cookie -> assertThat(cluster.resolve("n0", recovered, IdentityService.LATEST, cookie)
                                .profiles())
                        .hasSize(1)
                        .doesNotContainNull());
    }

    @Test
    void aSpreadTenantWhoseLogHasExpiredComesBackWithoutTheFailedEntry() {
        TenantEntry tenant = cluster.put("t", 4);
        outgrowTheLog(tenant);

        breakAndRecoverWithTheSameCounts(tenant);
    }

    @Test
    void aSpreadTenantWhoseLogHasExpiredCanBeEmptied() {
        TenantEntry tenant = cluster.put("t", 4);
        long last = outgrowTheLog(tenant);
        commitBrokenBatch(tenant);
        cluster.awaitSetAside(true);

        assertThat(cluster.recover(tenant, true).position()).isGreaterThan(last);

        TenantEntry emptied = cluster.call("n2", service -> service.tenant("t"));
        assertThat(cluster.call("n2", service -> service.describe(emptied))
                        .counts()
                        .identifiers())
                .isZero();
        cluster.awaitSetAside(false);
    }

    @Test
    void anExceptionOnTheWayToTheLogIsReportedAndLeavesItsTenantWritable() {
        TenantEntry tenant = cluster.put("t", 4);
        cluster.world.runFor(10_000);
        String leader = cluster.leaderOfHome(tenant);
        long errorsBefore = InternalErrors.count();

        // A gateway's own batches are not checked again.
        var broken = EventBatch.of(new ByteReader(brokenBatch()));
        assertThat(cluster.failureOf(leader, service -> service.write(tenant, "", broken)))
                .isNotNull();

        assertThat(InternalErrors.count()).isGreaterThan(errorsBefore);
        assertThat(cluster.write(leader, tenant, link(1, "cookie:a")).count()).isOne();
    }

    /** Returns the last position. */
    private long outgrowTheLog(TenantEntry tenant) {
        String prefix = "cookie:" + "long-".repeat(90);
        long last = 0;
        for (int batch = 0; batch < 30; batch++) {
            last = cluster.write(
                            "n0",
                            tenant,
                            IntStream.range(0, 100)
                                    .mapToObj(i -> link(1, prefix + i))
                                    .toArray(Event[]::new))
                    .position(99);
            cluster.world.runFor(1_000);
        }
        return last;
    }

    private Stream<ShardLoad.TenantLoad> loadsOf(TenantEntry tenant) {
        return cluster.node("n0").loads().stream()
                .flatMap(shard -> shard.tenants().stream())
                .filter(load -> load.tenant() == tenant.id());
    }

    private List<Change> changesOf(TenantEntry tenant) {
        return cluster.call("n0", service -> service.changes(tenant, 0, 10_000));
    }

    private TenantEntry neighbourOf(TenantEntry tenant) {
        return IntStream.range(0, 100)
                .mapToObj(i -> cluster.put("neighbour" + i, 1))
                .filter(other -> other.home() == tenant.home())
                .findFirst()
                .orElseThrow();
    }

    /** Its first events are sound. */
    private static byte[] brokenBatch() {
        var batch = EventBatch.of(IntStream.range(0, 100)
                .mapToObj(i -> link(5, "cookie:a", "cookie:half" + i))
                .toList());
        byte[] body = new ByteWriter().add(batch::writeTo).toBytes();
        Arrays.fill(body, body.length - 40, body.length, (byte) 0xFF);
        return body;
    }

    private TenantEntry breakAndRecoverWithTheSameCounts(TenantEntry tenant) {
        var counts = cluster.call("n0", service -> service.describe(tenant)).counts();
        commitBrokenBatch(tenant);
        cluster.awaitSetAside(true);

        cluster.recover(tenant, false);

        TenantEntry recovered = cluster.call("n2", service -> service.tenant("t"));
        assertThat(cluster.call("n2", service -> service.describe(recovered)).counts())
                .isEqualTo(counts);
        return recovered;
    }

    /** A spread tenant's home would turn a batch down unread, so that gets another command with no body. */
    private void commitBrokenBatch(TenantEntry tenant) {
        boolean whole =
                cluster.call("n0", service -> service.describe(tenant)).shards().size() == 1;
        commit(
                tenant,
                tenant.home(),
                whole ? Command.Kind.EVENTS : Command.Kind.REPAIRS_DONE,
                whole ? brokenBatch() : new byte[0]);
    }

    private void commit(TenantEntry tenant, int shard, Command.Kind kind, byte[] body) {
        var entry = new ByteWriter().u8(2).constant(kind);
        new TenantRef(tenant.id(), tenant.seed())
                .writeTo(entry)
                .i32(body.length)
                .raw(body);
        String leader = cluster.node("n0").replicas().group(shard).leader();
        cluster.world.await(cluster.node(leader).replicas().group(shard).propose(entry.toBytes()), CALL_MILLIS);
    }
}
