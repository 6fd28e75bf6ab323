package io.idgraph.node;

import static io.idgraph.cluster.api.IdentityService.LATEST;
import static io.idgraph.node.TestCluster.identifiers;
import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.result.Change;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.simulated.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void mergesAndSplitsThroughAnyNode(int partitions) {
        var cluster = new TestCluster(TestCluster.TINY);
        TenantEntry tenant = cluster.put("shop", partitions);
        assertThat(cluster.call("n1", service -> service.describe(tenant)).shards())
                .hasSize(partitions);

        cluster.write(
                "n0", tenant, link(1, "login:a", "cookie:1"), link(2, "cookie:2"), link(3, "cookie:1", "cookie:2"));
        assertThat(members(cluster, "n1", tenant, "cookie:2"))
                .isEqualTo(identifiers("login:a", "cookie:1", "cookie:2"));

        Event cut = operator(Op.UNLINK, "u", 4, "cookie:1", "cookie:2");
        Outcomes outcomes = cluster.write("n2", tenant, cut, cut);
        assertThat(List.of(outcomes.status(0), outcomes.status(1))).containsExactly(Status.APPLIED, Status.DUPLICATE);
        assertThat(members(cluster, "n0", tenant, "cookie:2")).isEqualTo(identifiers("cookie:2"));
        assertThat(cluster.log("n1", tenant, 1, 4))
                .extracting(LogEntry::position)
                .containsExactly(2L, 3L, 4L, 5L);
        List<Change> changes = cluster.call("n1", service -> service.changes(tenant, 0, 100));
        assertThat(changes)
                .extracting(Change::kind)
                .containsExactly(Change.Kind.CREATED, Change.Kind.CREATED, Change.Kind.MERGED, Change.Kind.SPLIT);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void keepsEverythingAcknowledgedThroughAPowerLossOfAllNodes(int partitions) {
        var cluster = new TestCluster(TestCluster.TINY);
        TenantEntry tenant = cluster.put("shop", partitions);
        for (int round = 0; round < 20; round++) {
            cluster.write("n" + round % 3, tenant, people(round * 50, 50));
        }
        cluster.world.machines().forEach(Machine::losePower);
        cluster.startStopped();

        assertThat(export(cluster, tenant, () -> {})).hasSize(1_000).allMatch(profile -> profile.size() == 2);
        assertThat(cluster.log("n2", tenant, 1, 10_000)).hasSize(1_000);
    }

    @Test
    void aRefusedFirstPolicyCreatesNoTenant() {
        var cluster = new TestCluster(TestCluster.TINY);
        Map<String, Integer> limits = new TreeMap<>();
        IntStream.range(0, PolicyChange.TYPES_MAX).forEach(i -> limits.put("type" + i, 1));
        var besideTheDefaults = new PolicyChange(null, limits, null, null, null, null);

        assertThat(cluster.failureOf("n0", service -> service.putTenant("shop", besideTheDefaults)))
                .isEqualTo(Failure.CONFLICT);
        assertThat(cluster.failureOf("n1", service -> service.tenant("shop"))).isEqualTo(Failure.UNKNOWN_TENANT);

        Map<String, Integer> none = new TreeMap<>();
        Policy.DEFAULT.limits().keySet().forEach(type -> none.put(type, null));
        cluster.call("n1", service -> service.putTenant("shop", new PolicyChange(null, none, null, null, null, null)));
        assertThat(cluster.call("n2", service -> service.putTenant("shop", besideTheDefaults))
                        .policy()
                        .limits())
                .isEqualTo(limits);
    }

    @Test
    void spreadsWhileWritesGoOn() {
        var cluster = new TestCluster(TestCluster.TINY);
        TenantEntry tenant = cluster.put("shop", 1);
        cluster.write("n0", tenant, people(0, 200));
        var during = cluster.service("n1").write(tenant, "", EventBatch.of(List.of(people(200, 200))));
        cluster.put("shop", 4);
        cluster.world.await(during, TestCluster.CALL_MILLIS);
        cluster.world.runFor(20_000);

        assertThat(cluster.call("n1", service -> service.describe(tenant)).shards())
                .hasSize(4);
        assertThat(export(cluster, tenant, () -> {})).hasSize(400);
        assertThat(members(cluster, "n2", tenant, "cookie:7")).isEqualTo(identifiers("login:7", "cookie:7"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void anExportShowsOnePrefixWhateverHappensMeanwhile(int partitions) {
        var cluster = new TestCluster(TestCluster.TINY);
        TenantEntry tenant = cluster.put("shop", partitions);
        cluster.write("n0", tenant, people(0, 100));
        Event[] cuts = IntStream.range(0, 100)
                .mapToObj(i -> operator(Op.UNLINK, "u", 9, "login:" + i, "cookie:" + i))
                .toArray(Event[]::new);

        assertThat(export(cluster, tenant, () -> cluster.write("n2", tenant, cuts)))
                .hasSize(100)
                .allMatch(profile -> profile.size() == 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void atLeastReadsRideThroughAnElectionButNotALongCut(int partitions) {
        var cluster = new TestCluster(TestCluster.TINY);
        TenantEntry tenant = cluster.put("shop", partitions);
        long position =
                cluster.write("n0", tenant, link(1, "login:a", "cookie:1")).position(0);
        String leader = cluster.leaderOfHome(tenant);
        String survivor = leader.equals("n0") ? "n1" : "n0";
        cluster.world.runFor(500);
        cluster.world.machine(leader).pause();

        long before = cluster.world.millis();
        assertThat(cluster.resolve(survivor, tenant, position, "cookie:1")
                        .profiles()
                        .getFirst()
                        .size())
                .isEqualTo(2);
        assertThat(cluster.world.millis() - before).isLessThan(50);

        cluster.world.machines().stream()
                .filter(machine -> !machine.name().equals(survivor))
                .forEach(Machine::kill);
        cluster.world.runFor(10_000);
        assertThat(cluster.failureOf(
                        survivor,
                        service -> service.read(tenant, Query.resolve(identifiers("cookie:1"), false), position)))
                .isEqualTo(Failure.UNAVAILABLE);
    }

    @Test
    void aLongPollEndsWithTheFirstChange() {
        var cluster = new TestCluster(TestCluster.TINY);
        TenantEntry tenant = cluster.put("shop", 1);
        cluster.write("n0", tenant, link(1, "cookie:0"));
        var waiting = cluster.service("n1").awaitChange(tenant, 2, 30_000);
        var impatient = cluster.service("n1").awaitChange(tenant, 2, 5_000);
        cluster.write("n0", tenant, link(2, "cookie:0"));
        cluster.world.runFor(12_000);
        assertThat(waiting).isNotDone();
        cluster.write("n0", tenant, link(1, "cookie:1"));
        assertThat(impatient).isCompletedWithValue(2L);
        assertThat(cluster.world.await(waiting, 100)).isEqualTo(4);
    }

    @Test
    void theLogKeepsItsNewestEventsAndSaysWhenOlderOnesAreGone() {
        var cluster = new TestCluster(NodeSettings.defaults().withEventsKept(5_000));
        TenantEntry tenant = cluster.put("shop", 1);
        for (int round = 0; round < 10; round++) {
            cluster.write("n0", tenant, people(round * 5_000, 5_000));
        }
        assertThat(cluster.failureOf("n1", service -> service.log(tenant, 0, 10)))
                .isEqualTo(Failure.GONE);
        assertThat(cluster.log("n1", tenant, 45_001, 10_000)).hasSize(5_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFloodIsRefusedUnsavedWhileRetractionsAndOtherTenantsGetIn(boolean throughLeader) {
        var cluster = new TestCluster(NodeSettings.defaults());
        TenantEntry flooding = cluster.put("flooding", 1);
        TenantEntry calm = cluster.put("calm", 1);
        String leader = cluster.leaderOfHome(flooding);
        String via = throughLeader ? leader : LossFixture.others(leader).getFirst();
        var batch = EventBatch.of(List.of(people(0, 10_000)));
        List<CompletableFuture<Failure>> flood = IntStream.range(0, 160)
                .mapToObj(_ -> cluster.service(via)
                        .write(flooding, "", batch)
                        .handle((_, thrown) -> thrown == null
                                ? null
                                : ServiceException.of(thrown).failure()))
                .toList();
        Outcomes cure = cluster.write(via, flooding, operator(Op.BLOCK, "b", 1, "cookie:x"));
        assertThat(cluster.write("n0", calm, link(1, "cookie:1")).status(0)).isEqualTo(Status.APPLIED);
        cluster.world.runFor(TestCluster.CALL_MILLIS);

        long refused = flood.stream()
                .filter(write -> write.join() == Failure.OVERLOADED)
                .count();
        long position =
                cluster.call("n1", service -> service.describe(flooding)).position();
        assertThat(refused).isPositive();
        assertThat(position).isEqualTo(2 + (160 - refused) * 10_000);
        assertThat(cure.position(0)).isLessThan(position / 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void refusesLinksButNotRetractionsWhenMemoryIsShort(int partitions) {
        var cluster = new TestCluster(NodeSettings.defaults(), 400_000);
        TenantEntry tenant = cluster.put("shop", partitions);
        cluster.write("n0", tenant, people(0, 10_000));
        cluster.world.runFor(1_000);

        assertThat(cluster.failureOf(
                        "n1", service -> service.write(tenant, "", EventBatch.of(List.of(link(1, "cookie:new"))))))
                .isEqualTo(Failure.OVERLOADED);
        assertThat(cluster.write("n1", tenant, operator(Op.UNLINK, "u", 2, "login:1", "cookie:1"))
                        .status(0))
                .isEqualTo(Status.APPLIED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void refusesLinksButNotRetractionsWhenTwoDisksAreShort(int partitions) {
        var cluster = new TestCluster(NodeSettings.defaults());
        TenantEntry tenant = cluster.put("shop", partitions);
        var newLink = EventBatch.of(List.of(link(1, "cookie:new")));
        Event unlink = operator(Op.UNLINK, "u", 2, "login:1", "cookie:1");
        List<Machine> machines = cluster.nodeMachines();

        machines.get(0).drive().fill(200 << 20);
        cluster.world.runFor(1_000);
        cluster.write("n0", tenant, people(0, 100));

        machines.get(1).drive().fill(200 << 20);
        cluster.world.runFor(1_000);
        assertThat(cluster.failureOf("n2", service -> service.write(tenant, "", newLink)))
                .isEqualTo(Failure.OVERLOADED);
        assertThat(cluster.write("n2", tenant, unlink).status(0)).isEqualTo(Status.APPLIED);

        machines.forEach(machine -> machine.drive().fill(1 << 20));
        cluster.world.runFor(1_000);
        assertThat(cluster.failureOf("n2", service -> service.write(tenant, "", EventBatch.of(List.of(unlink)))))
                .isEqualTo(Failure.OVERLOADED);

        machines.forEach(machine -> machine.drive().makeRoom());
        cluster.world.runFor(3_000);
        assertThat(cluster.write("n2", tenant, link(1, "cookie:new")).status(0)).isEqualTo(Status.APPLIED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aTenantThatFillsTheNodesLeavesRoomForItsNeighbour(int partitions) {
        var cluster = new TestCluster(NodeSettings.defaults(), 4_000_000);
        TenantEntry greedy = cluster.put("greedy", partitions);
        TenantEntry modest = cluster.put("modest", 1);
        int sent = 0;
        boolean refused = false;
        for (; !refused && sent < 100_000; sent += 100) {
            var batch = EventBatch.of(List.of(people(sent, 100)));
            refused = cluster.call(
                    "n0", service -> service.write(greedy, "", batch).handle((_, thrown) -> thrown != null));
            cluster.world.runFor(300);
        }

        assertThat(refused).isTrue();
        assertThat(cluster.write("n1", modest, link(1, "cookie:new")).status(0)).isEqualTo(Status.APPLIED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void blocksAHubByItselfEvenIfTheLeaderDies(int partitions) {
        var cluster = new TestCluster(TestCluster.TINY);
        TenantEntry tenant = cluster.put("shop", partitions);
        String leader = cluster.leaderOfHome(tenant);
        String survivor = leader.equals("n0") ? "n1" : "n0";
        cluster.write(
                survivor,
                tenant,
                IntStream.range(0, 25)
                        .mapToObj(i -> link(i, "login:" + i, "device:kiosk"))
                        .toArray(Event[]::new));
        cluster.world.machine(leader).kill();
        cluster.world.runFor(10_000);

        assertThat(members(cluster, survivor, tenant, "device:kiosk")).isEqualTo(identifiers("device:kiosk"));
    }

    private static Event[] people(int first, int count) {
        return IntStream.range(first, first + count)
                .mapToObj(i -> link(1, "login:" + i, "cookie:" + i))
                .toArray(Event[]::new);
    }

    private static List<?> members(TestCluster cluster, String node, TenantEntry tenant, String identifier) {
        return cluster.resolve(node, tenant, LATEST, identifier).profiles().getFirst().members().stream()
                .sorted()
                .toList();
    }

    private static List<ProfileView> export(TestCluster cluster, TenantEntry tenant, Runnable meanwhile) {
        IdentityService.Export export = cluster.call("n1", service -> service.export(tenant));
        meanwhile.run();
        List<ProfileView> profiles = new ArrayList<>();
        for (List<ProfileView> page = List.of();
                page != null;
                page = cluster.world.await(export.next(), TestCluster.CALL_MILLIS)) {
            profiles.addAll(page);
        }
        return profiles;
    }
}
