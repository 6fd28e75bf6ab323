package io.idgraph.control;

import static io.idgraph.control.BareCluster.count;
import static io.idgraph.control.BareCluster.replicasOn;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.Failure;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.NetworkConditions;
import io.idgraph.simulated.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Joins, drains and faults in random order. Afterwards nothing acknowledged is lost, and the cluster is whole. */
@Tag("long")
class ChurnTest {
    private static final int STEPS = 12;

    private final List<TenantEntry> acknowledged = new ArrayList<>();
    private final List<String> drained = new ArrayList<>();
    private BareCluster cluster;
    private World world;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("churn.seeds", 10));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theClusterHeals(long seed) {
        cluster = new BareCluster(seed).up(4);
        world = cluster.world;
        world.network().setConditions(NetworkConditions.FLAKY);
        for (int step = 0; step < STEPS; step++) {
            changeMembers();
            world.runFor(world.random().nextInt(2_000));
            injectFault("t" + step);
        }
        String last = world.machines().getLast().name();
        int members = world.machines().size() - drained.size();
        ClusterView view = cluster.awaitView(
                last,
                180_000,
                now -> now.nodes().size() == members
                        && count(now, ClusterView.State.UP) == members
                        && now.shards().size() >= members
                        && now.nodes().stream().allMatch(node -> replicasOn(now, node.id()) > 0)
                        && now.shards().stream().allMatch(shard -> shard.leader() != null));

        assertThat(view.shards())
                .allSatisfy(shard -> assertThat(shard.replicas())
                        .hasSize(3)
                        .doesNotHaveDuplicates()
                        .noneMatch(drained::contains));
        assertThat(acknowledged).hasSizeGreaterThan(STEPS / 3);
        assertThat(cluster.ask(last, Administration::tenants)).containsAll(acknowledged);
    }

    private void changeMembers() {
        if (world.chance(0.3)) {
            cluster.start(world.addMachine("n" + world.machines().size()).name());
        }
        String node = world.pick(world.machines()).name();
        if (world.chance(0.3) && !drained.contains(node)) {
            drainUntilAnswered(node);
        }
    }

    private void drainUntilAnswered(String node) {
        for (int attempt = 0; attempt < 10; attempt++) {
            Failure failure = cluster.failureOf(node, admin -> admin.decommission(node));
            if (failure == null) {
                drained.add(node);
            }
            if (failure != Failure.UNAVAILABLE) {
                return;
            }
        }
        throw new AssertionError("the control group did not answer");
    }

    /** One machine is away for up to 90 seconds, so sometimes long enough to be rebuilt. */
    private void injectFault(String tenant) {
        Machine victim = world.pick(world.machines());
        switch (world.random().nextInt(4)) {
            case 0 -> victim.kill();
            case 1 -> victim.losePower();
            case 2 -> victim.pause();
            default -> world.network().isolate(List.of(victim.name()));
        }
        String gateway = world.pick(world.machines().stream()
                        .filter(other -> !other.equals(victim))
                        .toList())
                .name();
        cluster.control(gateway)
                .directory()
                .ensureTenant(tenant, cluster.deadline(gateway))
                .thenAccept(acknowledged::add);
        world.runFor(world.random().nextInt(world.chance(0.3) ? 90_000 : 5_000));
        world.network().heal();
        if (victim.isPaused()) {
            victim.resume();
        } else if (!victim.isRunning()) {
            cluster.start(victim.name());
        }
    }
}
