package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.identity.ClusterId;
import io.idgraph.replication.Group;
import io.idgraph.replication.Stall;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.World;
import java.util.List;

/** A cluster with one tenant, whose nodes are marked as restored. */
abstract class MarkedNodesFixture {
    static final List<String> FOUNDERS = List.of("n0", "n1", "n2");
    static final List<String> NODES = List.of("n0", "n1", "n2", "n3", "n4");
    static final long HOUR_MILLIS = 3_600_000;

    BareCluster cluster;
    World world;
    ClusterId source;
    TenantEntry shop;

    void found(long seed, List<String> nodes) {
        cluster = new BareCluster(seed).up(nodes.size());
        world = cluster.world;
        shop = cluster.ensureTenant("n0", "shop", 1);
        world.runFor(5_000);
        source = cluster.idOf("n0");
    }

    void lose(String node) {
        world.machine(node).kill();
        world.machine(node).drive().wipe();
    }

    void crash(String node) {
        if (world.random().nextBoolean()) {
            world.machine(node).kill();
        } else {
            world.machine(node).losePower();
        }
        cluster.start(node);
    }

    Stall giveUp(String asked, String... gone) {
        world.runFor(1_000);
        return cluster.ask(asked, admin -> admin.acceptLoss(List.of(gone)))
                .stalls()
                .getFirst();
    }

    long era() {
        return cluster.control("n0").directory().lossSeconds();
    }

    boolean isAnyGroupLed() {
        return world.machines().stream()
                .filter(Machine::isRunning)
                .flatMap(machine -> cluster.groupsOn(machine.name()).stream())
                .anyMatch(Group::isLeader);
    }

    void assertRestored(List<String> nodes) {
        cluster.awaitServing(nodes);
        assertThat(cluster.idOf(nodes.getFirst()).agreesWith(source)).isFalse();
        for (String node : nodes) {
            assertThat(cluster.<List<TenantEntry>>ask(node, Administration::tenants))
                    .extracting(TenantEntry::id)
                    .contains(shop.id());
            assertThat(cluster.groupsOn(node)).allMatch(group -> group.generation() > 0);
        }
    }
}
