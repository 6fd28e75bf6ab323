package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.rpc.Futures;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A lone disk holds the last writes, but may not know that they were committed. */
class UncertainTailTest extends LossFixture {
    @ParameterizedTest
    @ValueSource(ints = {0, 3, 10, 30})
    void aSpreadTenantServesItsLastWriteHoweverSoonTheNodesDie(int millis) {
        TenantEntry tenant = tenantWithHistory(4);
        String leader = cluster.leaderOfHome(tenant);
        String survivor = others(leader).getFirst();
        cluster.world.machine(others(leader).getLast()).kill();
        cluster.world.runFor(5_000);
        cluster.write(leader, tenant, link(1, "login:last", "cookie:kept"));
        cluster.world.runFor(millis);

        keepOnly(survivor);

        assertThat(idOf(tenant, "login:last")).isNotNull().isEqualTo(idOf(tenant, "cookie:kept"));
        write(tenant, "cookie:new");
    }

    @Test
    void overlappingEpochsThatNobodyKnowsToBeCommittedAllRun() {
        TenantEntry tenant = tenantWithHistory(4);
        String leader = cluster.leaderOfHome(tenant);
        cluster.starve(node -> !node.equals(leader), shard -> shard == tenant.home());
        for (int batch = 0; batch < 2; batch++) {
            String login = "login:" + "ab".charAt(batch) + "-".repeat(100);
            var events = IntStream.range(0, 2)
                    .mapToObj(i -> link(1, "cookie:kept", "cookie:shared", "device:" + i + login))
                    .toList();
            Futures.detach(cluster.service(leader).write(tenant, "", EventBatch.of(events)));
            cluster.world.runFor(1);
        }
        cluster.world.runFor(200);

        keepOnly(leader);

        var profile = cluster.resolve("n0", tenant, IdentityService.LATEST, "cookie:shared")
                .profiles()
                .getFirst();
        assertThat(profile).isNotNull();
        assertThat(profile.size()).isEqualTo(6);
        write(tenant, "cookie:new");
    }

    @Test
    void theLastTwoPoliciesBothCount() {
        TenantEntry tenant = tenantWithHistory(1);
        String leader = cluster.leaderOfHome(tenant);
        cluster.world.machine(others(leader).getLast()).kill();
        cluster.world.runFor(5_000);
        for (int size : List.of(50, 60)) {
            cluster.call(
                    leader, service -> service.putTenant("t", new PolicyChange(size, null, null, null, null, null)));
        }

        keepOnly(others(leader).getFirst());

        assertThat(cluster.call("n0", service -> service.describe(tenant))
                        .policy()
                        .maxProfileSize())
                .isEqualTo(60);
    }

    @Test
    void anUncertainWriteDoesNotLetAFormerHomeOutrankItsSuccessor() {
        TenantEntry tenant = tenantWithHistory(1);
        String leader = cluster.leaderOfHome(tenant);
        String survivor = others(leader).getFirst();
        cluster.starve(others(leader).getLast(), shard -> shard == tenant.home());
        write(tenant, "cookie:uncertain");
        cluster.starve(survivor, shard -> shard == tenant.home());
        int successor = tenant.home() % 4 + 1;
        cluster.moveHome(tenant, successor, List.of(successor));
        write(tenant, "cookie:after");
        cluster.world.runFor(1000);

        keepOnly(survivor);
        write(tenant, "cookie:since");
        cluster.world.runFor(10_000);

        assertThat(List.of("cookie:uncertain", "cookie:after", "cookie:since"))
                .allMatch(identifier -> idOf(tenant, identifier) != null);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void anUncertainWriteDoesNotLetAHomeOutrankALongerArchive(int partitions) {
        TenantEntry tenant = tenantWithHistory(partitions);
        var archive = new RestoreFixture(cluster);
        archive.archive();
        long end = keepOnlyADeposedLeader(tenant, 50);

        assertThatThrownBy(() -> cluster.recover(tenant, RecoveryRequest.EXACT))
                .hasMessageContaining("up to position " + end + ", but its home may have entries");
        cluster.recover(tenant, RecoveryRequest.WITH_LOSS);

        assertThat(idOf(archive.find("t"), "cookie:after-49")).isNotNull();
        assertThat(idOf(archive.find("t"), "cookie:uncertain")).isNull();
    }

    @Test
    void norDoesItHideALossThatTheSlicesKnowOf() {
        TenantEntry tenant = tenantWithHistory(4);
        long end = keepOnlyADeposedLeader(tenant, 50);

        assertThatThrownBy(() -> cluster.recover(tenant, RecoveryRequest.EXACT))
                .hasMessageContaining("but had reached " + end);
    }

    @Test
    void norDoesItPassForTheWriteThatTookItsPlace() {
        TenantEntry tenant = tenantWithHistory(1);
        var archive = new RestoreFixture(cluster);
        archive.archive();
        keepOnlyADeposedLeader(tenant, 1);

        assertThatThrownBy(() -> cluster.recover(tenant, RecoveryRequest.EXACT)).hasMessageContaining("--yes");
        cluster.recover(tenant, RecoveryRequest.WITH_LOSS);

        assertThat(idOf(archive.find("t"), "cookie:after-0")).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOlderCopyDoesNotVoidAnAcknowledgedWrite(boolean copyHasTheWrite) {
        TenantEntry tenant = tenantWithHistory(1);
        String leader = cluster.leaderOfHome(tenant);
        Machine copied = cluster.world.machine(others(leader).getFirst());
        Machine survivor = cluster.world.machine(others(leader).getLast());
        Drive.Image before = copied.drive().copy();
        // Both followers get the write, but the leader cannot confirm it yet.
        cluster.starve(leader, shard -> shard == tenant.home());
        var answer = cluster.service(leader).write(tenant, "", EventBatch.of(List.of(link(1, "cookie:promised"))));
        cluster.world.runFor(200);
        Drive.Image unconfirmed = copied.drive().copy();
        survivor.kill();
        cluster.starve(leader, _ -> false);
        cluster.world.await(answer, TestCluster.CALL_MILLIS);
        copied.kill();
        copied.drive().restore(copyHasTheWrite ? unconfirmed : before, false);

        loseDisksAndAccept(List.of(leader));
        cluster.startStopped();

        assertThat(idOf(tenant, "cookie:promised")).as("the acknowledged write").isNotNull();
    }

    @Test
    @ExpectedToFail(value = "the copies may be older than its confirmation", withExceptions = AssertionError.class)
    void aWriteThatAPowerLossVoidedStaysVoidWhenItsDisksAreRestored() {
        assertStaysVoid(1);
    }

    @Test
    @ExpectedToFail(value = "the copies may be older than its confirmation", withExceptions = AssertionError.class)
    void soDoesThatOfASpreadTenant() {
        assertStaysVoid(4);
    }

    private void assertStaysVoid(int partitions) {
        TenantEntry tenant = tenantWithHistory(partitions);

        restore(voidAWrite(tenant));

        assertThat(idOf(tenant, "cookie:void")).isNull();
        assertThat(idOf(tenant, "cookie:kept")).isNotNull();
    }

    @Test
    @ExpectedToFail(value = "the lost disks may have had its confirmation", withExceptions = AssertionError.class)
    void orOnlyOneOfThem() {
        TenantEntry tenant = tenantWithHistory(1);
        Machine leader = cluster.world.machine(cluster.leaderOfHome(tenant));
        Drive.Image backup = voidAWrite(tenant).get(cluster.nodeMachines().indexOf(leader));
        leader.kill();
        leader.drive().restore(backup, false);

        keepOnly(leader.name());

        assertThat(idOf(tenant, "cookie:void")).as("the voided write").isNull();
    }

    /** Gives the disks as the power loss left them. */
    private List<Drive.Image> voidAWrite(TenantEntry tenant) {
        String leader = cluster.leaderOfHome(tenant);
        cluster.starve(node -> !node.equals(leader), shard -> shard == tenant.home());
        Futures.detach(cluster.service(leader).write(tenant, "", EventBatch.of(List.of(link(1, "cookie:void")))));
        cluster.world.runFor(200);
        cluster.nodeMachines().forEach(Machine::losePower);
        cluster.starve(leader, _ -> false);
        var backups = backUp();
        cluster.startStopped();
        assertThat(idOf(tenant, "cookie:void")).isNull();
        return backups;
    }

    /** Gives the last position that was acknowledged. */
    private long keepOnlyADeposedLeader(TenantEntry tenant, int laterEvents) {
        String leader = cluster.leaderOfHome(tenant);
        cluster.starve(node -> !node.equals(leader), shard -> shard == tenant.home());
        Futures.detach(cluster.service(leader).write(tenant, "", EventBatch.of(List.of(link(1, "cookie:uncertain")))));
        cluster.world.runFor(200);
        cluster.starve(leader, shard -> shard == tenant.home());
        cluster.world.machine(leader).kill();
        cluster.world.runFor(1_000);
        cluster.start(leader);
        cluster.world.runFor(10_000);
        Event[] later = IntStream.range(0, laterEvents)
                .mapToObj(i -> link(1, "cookie:after-" + i))
                .toArray(Event[]::new);
        long end = cluster.write(others(leader).getFirst(), tenant, later).position(laterEvents - 1);
        cluster.world.runFor(12_000);
        keepOnly(leader);
        cluster.awaitSetAside(true);
        return end;
    }

    private void keepOnly(String survivor) {
        cluster.nodeMachines().stream().filter(Machine::isRunning).forEach(Machine::kill);
        cluster.starve(survivor, _ -> false);
        loseDisksAndAccept(others(survivor));
        cluster.startStopped();
        forgoArchiveIfAsked();
    }
}
