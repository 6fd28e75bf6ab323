package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.Comparison;
import io.idgraph.cluster.api.Comparison.State;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.table.Keys;
import io.idgraph.platform.InternalErrors;
import io.idgraph.platform.Problem;
import io.idgraph.simulated.Machine;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ComparisonTest {
    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());
    private int comparisons;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplicaWithAFlippedBitIsRebuilt(boolean leads) {
        TenantEntry tenant = filled();
        String leader = cluster.lastingLeaderOfHome(tenant);
        String odd = leads ? leader : followerOf(leader);
        flipABit(odd, tenant, 1);

        assertThat(unequal()).containsExactly(new Comparison(tenant.home(), State.DIFFERENT, List.of(odd)));

        cluster.world.runFor(15_000);
        assertThat(cluster.node(leader).problems()).map(Problem::kind).contains("replicas_differ");
        assertThat(unequal()).isEmpty();
        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();
        assertThat(unequal()).isEmpty();
    }

    @Test
    void soItIsWithoutBeingAsked() {
        TenantEntry tenant = filled();
        String leader = cluster.lastingLeaderOfHome(tenant);
        flipABit(followerOf(leader), tenant, 1);

        cluster.world.runFor(11 * 60_000);

        assertThat(cluster.node(leader).problems()).map(Problem::kind).contains("replicas_differ");
        assertThat(unequal()).isEmpty();
    }

    @Test
    void withoutAMajorityNoReplicaIsGivenUp() {
        TenantEntry tenant = filled();
        flipABit("n0", tenant, 1);
        flipABit("n1", tenant, 2);

        assertThat(unequal())
                .singleElement()
                .satisfies(found -> assertThat(found.nodes()).hasSize(3));
        cluster.world.runFor(15_000);
        assertThat(unequal())
                .singleElement()
                .satisfies(found -> assertThat(found.nodes()).hasSize(3));
    }

    @Test
    void aFollowerThatAppliesNothingIsNotCalledEqual() {
        TenantEntry tenant = filled();
        String follower = followerOf(cluster.lastingLeaderOfHome(tenant));
        cluster.starve(follower, group -> group == tenant.home());

        assertThat(unequal()).containsExactly(new Comparison(tenant.home(), State.INCOMPLETE, List.of(follower)));
    }

    /** After a backfill the cluster evens out its leaders. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeadershipThatMovesAwayAndBackHidesNothingAndFailsNothing(boolean isFlipped) {
        TenantEntry tenant = filled();
        String leader = cluster.lastingLeaderOfHome(tenant);
        String other = followerOf(leader);
        if (isFlipped) {
            flipABit(leader, tenant, 1);
        }
        var _ = cluster.service(leader).compareReplicas(comparisons + 1);
        handOver(tenant, leader, other);
        handOver(tenant, other, leader);

        assertThat(unequal()).map(Comparison::state).isEqualTo(isFlipped ? List.of(State.DIFFERENT) : List.of());
    }

    @Test
    void aLeaderThatGaveUpWhileItDidNotLeadBeginsAgain() {
        TenantEntry tenant = filled();
        String leader = cluster.lastingLeaderOfHome(tenant);
        String other = followerOf(leader);
        var _ = cluster.service(leader).compareReplicas(comparisons + 1);
        handOver(tenant, leader, other);
        cluster.world.runFor(11_000);
        handOver(tenant, other, leader);

        assertThat(unequal()).isEmpty();
    }

    @Test
    void soDoesOneWhoseReplicaWasClosedMeanwhile() {
        TenantEntry tenant = filled();
        String leader = cluster.lastingLeaderOfHome(tenant);
        String other = followerOf(leader);
        long errors = InternalErrors.count();
        var _ = cluster.service(leader).compareReplicas(comparisons + 1);
        handOver(tenant, leader, other);
        cluster.node(leader).replicas().group(tenant.home()).reloadState();
        cluster.world.runFor(11_000);
        handOver(tenant, other, leader);

        assertThat(unequal()).isEmpty();
        assertThat(InternalErrors.count()).isEqualTo(errors);
    }

    /** A replica that has loaded a checkpoint holds large profiles in another form than one that grew them. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void largeProfilesThatSplitAndGrowAreEqualAfterRestarts(int partitions) {
        TenantEntry tenant = cluster.put("t", partitions);
        cluster.call("n0", service -> service.putTenant("t", new PolicyChange(50_000, null, null, null, null, null)));
        var random = new SplittableRandom(partitions);
        List<String[]> pairs = new ArrayList<>();
        for (int round = 0; round < 6; round++) {
            List<Event> events = new ArrayList<>();
            for (int i = 0; i < 1_500; i++) {
                int size = List.of(100, 600, 3_000).get(i % 3);
                int member = 1 + random.nextInt(size);
                pairs.add(new String[] {"cookie:" + size + "-" + member, "cookie:" + size + "-" + random.nextInt(member)
                });
                events.add(link(round + 1, pairs.getLast()));
                if (i % 10 == 0) {
                    events.add(
                            operator(Op.UNLINK, round + "-" + i, round + 1, pairs.get(random.nextInt(pairs.size()))));
                }
            }
            cluster.write("n0", tenant, events.toArray(Event[]::new));
            assertThat(unequal()).isEmpty();
            cluster.node("n" + round % 3).replicas().group(tenant.home()).fetchStateAgain();
            cluster.world.runFor(15_000);
        }
    }

    private void handOver(TenantEntry tenant, String from, String to) {
        cluster.node(from).replicas().group(tenant.home()).transferLeadership(to);
        cluster.world.runFor(500);
        assertThat(cluster.node(to).replicas().group(tenant.home()).isLeader()).isTrue();
    }

    /** With records for several rounds. */
    private TenantEntry filled() {
        TenantEntry tenant = cluster.put("t", 1);
        cluster.write(
                "n0",
                tenant,
                IntStream.range(0, 6_000)
                        .mapToObj(i -> link(1, "login:" + i, "cookie:" + i))
                        .toArray(Event[]::new));
        cluster.world.runFor(1_000);
        return tenant;
    }

    /** In the last record of all, so that a comparison must walk to the end. */
    private void flipABit(String node, TenantEntry tenant, int bit) {
        Slice slice = cluster.node(node)
                .shards()
                .replica(tenant.home())
                .requireTenant(tenant.id())
                .slice()
                .records();
        long[] last = {0};
        for (long key = 0; key < Keys.END; ) {
            key = slice.walk(Table.IDS, key, 1_000, found -> last[0] = found);
        }
        var record = new ByteWriter();
        slice.copyTo(record, Table.IDS, last[0]);
        record.array()[record.size() - 2] ^= (byte) bit;
        slice.apply(record.toBytes());
    }

    private List<Comparison> unequal() {
        int id = ++comparisons;
        while (true) {
            List<Comparison> shards = cluster.call("n0", service -> service.compareReplicas(id));
            if (shards.stream().noneMatch(shard -> shard.state() == State.RUNNING)) {
                return shards.stream()
                        .filter(shard -> shard.state() != State.EQUAL)
                        .toList();
            }
            cluster.world.runFor(50);
        }
    }

    private static String followerOf(String leader) {
        return leader.equals("n0") ? "n1" : "n0";
    }
}
