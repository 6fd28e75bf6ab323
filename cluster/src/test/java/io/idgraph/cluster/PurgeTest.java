package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.link;
import static io.idgraph.cluster.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.cluster.history.HistoryBounds;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Change;
import io.idgraph.graph.result.Effects;
import io.idgraph.platform.Beat;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("long")
class PurgeTest {
    /** A spread tenant has lanes. */
    private static final NodeSettings SMALL_FILES = new NodeSettings(
            ReplicationSettings.defaults(),
            ControlSettings.defaults(),
            ShardSettings.defaults().withEventsKept(5_000).withLaneRepeatsPerSecond(0),
            Beat.Settings.DEFAULT);

    private static final String LOGIN = "login:Margaret Hamilton";
    private static final String COOKIE = "cookie:5c1f0e7a-93b2-4d6e-8a41-07d9c3b5e2f8";
    private static final List<String> PERSON =
            List.of(LOGIN, "email:margaret.h@example.org", "phone:+447700900871", COOKIE, "device:9f3ab47c21d08e65");
    private static final String BYSTANDER = "login:Katherine Johnson";

    private final TestCluster cluster = new TestCluster(SMALL_FILES);

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void anErasedPersonLeavesEveryFileOfEveryReplica(int partitions) {
        TenantEntry tenant = withPerson(partitions);
        // The former home keeps its part of the history, and its checkpoint has the person too.
        TenantInfo info = describe(tenant);
        int elsewhere = partitions == 1
                ? info.home() % 3 + 1
                : info.shards().stream()
                        .filter(shard -> shard != info.home())
                        .findFirst()
                        .orElseThrow();
        scrubAll();
        cluster.moveHome(tenant, elsewhere, partitions == 1 ? List.of(elsewhere) : info.shards());
        cluster.write("n0", tenant, link(2, PERSON.toArray(String[]::new)), link(2, BYSTANDER, COOKIE));
        cluster.world.runFor(1_000);
        for (Machine machine : cluster.nodeMachines()) {
            PERSON.forEach(value ->
                    assertThat(Remains.of(value, machine.drive())).containsExactly("attached", "checkpoint", "log"));
        }

        cluster.world.machine("n2").kill();
        purgeAfter(0);
        long erasure = cluster.write(
                        "n0", tenant, link(2, LOGIN, "cookie:just-before"), erase("e"), link(9, "cookie:just-after"))
                .position(1);
        cluster.world.runFor(20_000);
        assertThat(cluster.failureOf("n1", service -> service.log(tenant, erasure - 1, 1)))
                .isEqualTo(Failure.GONE);
        assertThat(cluster.failureOf("n1", service -> service.changes(tenant, erasure - 1, 1)))
                .isEqualTo(Failure.GONE);
        assertThat(describe(tenant).purgedTo()).isZero();

        cluster.startStopped();
        awaitPurge(tenant, erasure);
        assertNoRemains();
        cluster.nodeMachines().forEach(Machine::losePower);
        assertNoRemains();
        cluster.startStopped();
        assertThat(describe(tenant).history()).isEqualTo(HistoryBounds.from(erasure + 1));
        assertThat(cluster.log("n2", tenant, erasure, 1))
                .extracting(LogEntry::position)
                .containsExactly(erasure + 1);
        assertThat(cluster.call("n2", service -> service.changes(tenant, erasure, 1))
                        .changes())
                .extracting(Change::position)
                .containsExactly(erasure + 1);
    }

    /** A home keeps the results of each gateway's last request, and its own last write sets. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void whatAHomeKeepsOfItsLastWritesGoesToo(int partitions) {
        TenantEntry tenant = cluster.put("shop", partitions);
        purgeAfter(0);
        cluster.write("n1", tenant, link(1, BYSTANDER, "cookie:1"));
        cluster.write("n2", tenant, link(1, BYSTANDER, LOGIN));
        cluster.write("n1", tenant, operator(Op.RETRY, "r", 1, BYSTANDER, LOGIN));
        awaitPurge(tenant, cluster.write("n0", tenant, erase("e")).position(0));
        assertNoRemains();

        cluster.write("n0", tenant, link(6, COOKIE));
        awaitPurge(
                tenant,
                cluster.write("n0", tenant, operator(Op.ERASE, "f", 7, COOKIE)).position(0));
        assertNoRemains();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void nothingIsLeftOnceItSaysSoWhateverFailsMeanwhile(int seed) {
        var random = new Random(seed);
        TenantEntry tenant = withPerson(seed % 2 == 0 ? 1 : 4);
        purgeAfter(0);
        long erasure = cluster.write("n0", tenant, erase("e")).position(0);
        for (int faults = 0; faults < 6 && describe(tenant).purgedTo() < erasure; faults++) {
            cluster.world.runFor(random.nextInt(2_500));
            Machine victim = cluster.nodeMachines().get(random.nextInt(3));
            if (random.nextBoolean()) {
                victim.kill();
            } else {
                victim.losePower();
            }
            cluster.world.runFor(random.nextInt(2_000));
            cluster.startStopped();
        }

        awaitPurge(tenant, erasure);
        assertNoRemains();
    }

    @Test
    void aDiskThatGoesBackToBeforeThePurgeIsScrubbedAgain() {
        TenantEntry tenant = withPerson(1);
        purgeAfter(0);
        Machine machine = cluster.world.machine("n2");
        Drive.Image snapshot = machine.drive().copy();
        awaitPurge(tenant, cluster.write("n0", tenant, erase("e")).position(0));

        machine.losePower();
        machine.drive().restore(snapshot, true);
        assertThat(Remains.of(LOGIN, machine.drive())).isNotEmpty();
        cluster.startStopped();
        cluster.world.runFor(10_000);
        assertNoRemains();
    }

    @Test
    void theRepeatsThatLanesKeepGoToo() {
        TenantEntry tenant = withPerson(4);
        Event[] repeats = Collections.nCopies(100, link(2, LOGIN, COOKIE)).toArray(Event[]::new);
        for (int round = 0; round < 12; round++) {
            cluster.write("n0", tenant, repeats);
            cluster.world.runFor(500);
        }
        assertThat(cluster.world.machine("n1").drive().fileNames()).anyMatch(name -> name.contains("-repeats-"));
        purgeAfter(0);
        long erasure = cluster.write("n0", tenant, erase("e")).position(0);

        awaitPurge(tenant, erasure);
        assertNoRemains();
    }

    @Test
    void whatAnEarlierReleaseLeftBehindGoesAtTheStart() throws IOException {
        Machine machine = cluster.world.machine("n0");
        machine.kill();
        machine.start().disk().open("scratch-history").close();
        machine.kill();

        cluster.startStopped();
        assertThat(machine.drive().fileNames()).doesNotContain("scratch-history");
    }

    @Test
    void aPurgeWaitsForItsHour() {
        TenantEntry tenant = withPerson(1);
        purgeAfter(1);
        long now = cluster.node("n0").health().nowMillis();
        var almostDue =
                new Origin(Origin.CLUSTER_ADMIN, now - Duration.ofMinutes(59).toMillis());
        long erasure = cluster.call(
                        "n0",
                        service -> service.write(
                                tenant, "", EventBatch.of(List.of(erase("e"))).from(almostDue)))
                .position(0);

        cluster.world.runFor(50_000);
        assertThat(cluster.log("n1", tenant, 0, 10)).hasSize(10);
        awaitPurge(tenant, erasure);
        assertNoRemains();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aRedeliveryIsLoggedOnlyByHashAndLeavesWithTheNextScrub(int partitions) {
        TenantEntry tenant = withPerson(partitions);
        purgeAfter(0);
        long erasure = cluster.write("n0", tenant, erase("e")).position(0);
        awaitPurge(tenant, erasure);

        cluster.write(
                "n1",
                tenant,
                link(1, PERSON.toArray(String[]::new)),
                erase("e"),
                link(1, "login:new", COOKIE, "zone:z"));
        List<LogEntry> log = cluster.log("n2", tenant, erasure, 10);
        assertThat(log.toString()).contains("#erased:login:", "#erased:cookie:");
        assertThat(((LogEntry.OfEvent) log.getLast()).pairs(Effects.Note.LINKED).toString())
                .isEqualTo("[[login:new, zone:z]]");
        List<LogEntry> effective = cluster.call("n2", service -> service.effectiveLog(tenant, erasure, 10));
        assertThat(effective).containsExactly(log.getLast());
        cluster.world.runFor(1_000);
        scrubAll();
        assertNoRemains();
    }

    @Test
    void aDeletedTenantLeavesEveryFile() {
        TenantEntry tenant = withPerson(4);
        scrubAll();
        cluster.call("n0", service -> service.delete(tenant));
        cluster.world.runFor(15_000);

        for (Machine machine : cluster.nodeMachines()) {
            assertThat(Remains.of(LOGIN, machine.drive())).isEmpty();
        }
    }

    @Test
    void aDeletedTenantLeavesTheLogOfANodeThatLearnsOfItFromACheckpoint() {
        TenantEntry tenant = withPerson(4);
        cluster.world.runFor(1_000);
        // It keeps up with the control group, whose entries then hold on to its old log.
        cluster.starve("n2", group -> group != 0);
        cluster.world.runFor(3_000);
        cluster.call("n0", service -> service.delete(tenant));
        cluster.world.runFor(15_000);
        Machine away = cluster.world.machine("n2");
        away.kill();
        assertThat(Remains.of(LOGIN, away.drive())).isNotEmpty();

        cluster.starve("n2", _ -> false);
        cluster.startStopped();
        cluster.world.runFor(15_000);

        assertThat(Remains.of(LOGIN, away.drive())).isEmpty();
    }

    /** With a held pair, a retracted one, and enough else that the history has files. */
    private TenantEntry withPerson(int partitions) {
        TenantEntry tenant = cluster.put("shop", partitions);
        cluster.write(
                "n0",
                tenant,
                link(1, PERSON.toArray(String[]::new)),
                link(1, BYSTANDER, LOGIN),
                link(1, "cookie:former", LOGIN),
                operator(Op.UNLINK, "u", 1, "cookie:former", LOGIN));
        for (int round = 0; round < 5; round++) {
            cluster.write(
                    "n1",
                    tenant,
                    IntStream.range(100 * round, 100 * round + 100)
                            .mapToObj(i -> link(1, "login:" + i, "cookie:" + i))
                            .toArray(Event[]::new));
        }
        return tenant;
    }

    private static Event erase(String id) {
        return operator(Op.ERASE, id, 5, LOGIN);
    }

    private void purgeAfter(int hours) {
        cluster.world.runFor(3_000);
        cluster.call("n0", service -> service.putTenant("shop", PolicyChange.NONE.withForgetting(null, hours)));
    }

    private void awaitPurge(TenantEntry tenant, long position) {
        for (int tries = 0; tries < 600 && describe(tenant).purgedTo() < position; tries++) {
            cluster.world.runFor(100);
        }
        assertThat(describe(tenant).purgedTo()).isEqualTo(position);
    }

    private void scrubAll() {
        cluster.world.await(
                Futures.all(Stream.of("n0", "n1", "n2")
                        .flatMap(node -> cluster.node(node).replicas().groups().stream())
                        .map(group -> group.scrub())
                        .toList()),
                60_000);
    }

    private void assertNoRemains() {
        for (Machine machine : cluster.nodeMachines()) {
            assertThat(Remains.of(BYSTANDER, machine.drive())).isNotEmpty();
            PERSON.forEach(value ->
                    assertThat(Remains.of(value, machine.drive())).as(value).isEmpty());
        }
    }

    private TenantInfo describe(TenantEntry tenant) {
        return cluster.call("n0", service -> service.describe(tenant));
    }
}
