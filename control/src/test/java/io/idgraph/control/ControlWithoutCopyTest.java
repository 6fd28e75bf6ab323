package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.Failure;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.World;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All three nodes of the control group lose their disks, while others keep their copies of the directory. */
class ControlWithoutCopyTest {
    private static final List<String> FOUNDERS = List.of("n0", "n1", "n2");
    private static final KeyHash KEPT = KeyHash.of("kept");
    private static final KeyHash REVOKED = KeyHash.of("revoked");

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void itIsListedAndReopensFromTheDirectoryOfTheOthers(long seed) {
        BareCluster cluster = new BareCluster(seed).up(6);
        World world = cluster.world;
        cluster.ensureTenant("n0", "shop", 1);
        cluster.ask("n0", admin -> admin.createKey("shop", KEPT, KeyScope.READ, ""));
        cluster.ask("n0", admin -> admin.createKey("shop", REVOKED, KeyScope.READ, ""));
        world.runFor(30_000);
        cluster.ask("n0", admin -> admin.revokeKey("shop", REVOKED.id()));
        TenantEntry shop = cluster.control("n3").administration().cachedTenant("shop");
        assertThat(cluster.ask("n3", Administration::cluster).controlReplicas()).isEqualTo(FOUNDERS);
        List<String> gone = FOUNDERS.subList(seed % 2 == 0 ? 2 : 3, 3);

        for (String node : FOUNDERS) {
            world.machine(node).kill();
            world.machine(node).drive().wipe();
        }
        FOUNDERS.stream().filter(node -> !gone.contains(node)).forEach(node -> cluster.start(node, List.of("n3")));
        world.runFor(20_000);

        assertThat(cluster.ask("n3", Administration::cluster).problems().toString())
                .contains("The control group serves nothing: no copy", "mark-restored");

        cluster.markAndStart(
                world.machines().stream()
                        .map(Machine::name)
                        .filter(node -> !gone.contains(node))
                        .toList(),
                "word");
        world.runFor(1_000);
        cluster.ask("n3", admin -> admin.acceptLoss(gone));
        cluster.awaitView("n3", 30_000, view -> view.controlLeader() != null);
        world.runFor(20_000);
        cluster.ensureTenant("n0", "new", 1);
        for (String node : List.of("n0", "n3")) {
            List<TenantEntry> tenants = cluster.ask(node, Administration::tenants);
            assertThat(tenants).extracting(TenantEntry::name).containsExactly("new", "shop");
            assertThat(tenants.getLast()).isEqualTo(shop);
            assertThat(tenants.getFirst().id()).isGreaterThan(shop.id());
            assertThat(cluster.ask(node, admin -> admin.key(KEPT)).hash()).isEqualTo(KEPT);
            assertThat(cluster.failureOf(node, admin -> admin.key(REVOKED))).isEqualTo(Failure.NOT_FOUND);
        }
    }
}
