package io.idgraph.node;

import static io.idgraph.cluster.api.RecoveryRequest.EXACT;
import static io.idgraph.cluster.api.RecoveryRequest.WITH_LOSS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Op;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The archive has no snapshot of a tenant that is set aside. */
class RecoveryWithoutSnapshotTest extends GrownClusterFixture {
    private final RestoreFixture archive = new RestoreFixture(cluster);

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void itsLogFromBirthLosesNothing(int partitions) {
        setArchive();
        TenantEntry tenant = tenantWithHistory(partitions);
        List<Drive.Image> backup = backUp();
        write(tenant, "cookie:later");
        var before = archive.export(tenant);
        cluster.world.runFor(10_000);
        cluster.nodeMachines().forEach(Machine::kill);
        archive.store().names().stream()
                .filter(name -> name.contains("/tenants/"))
                .forEach(archive.store()::lose);
        restore(backup);
        awaitCensus();

        cluster.recover(tenant, EXACT);

        assertThat(archive.export(archive.find("t"))).isEqualTo(before);
    }

    @Test
    void oneThatWasRestoredGoesBackToItsSourceWithConsent() {
        var lost = new RestoreFixture();
        TenantEntry source = lost.tenant("t", 1);
        lost.cluster.write("n0", source, TestCluster.link(1, "login:ada"));
        lost.archive();
        lost.cluster.write("n0", source, TestCluster.link(1, "login:bob"));
        lost.cluster.write("n0", source, TestCluster.operator(Op.ERASE, "e", 5, "login:ada"));
        lost.cluster.world.runFor(10_000);
        lost.store().copyTo(archive.store());
        int shard = grow();
        TenantEntry restored = archive.restore(RestoreFixture.one("t", "t", 0));
        cluster.moveHome(restored, shard, List.of(shard));
        for (String node : NEWCOMERS) {
            cluster.world.machine(node).kill();
            cluster.world.machine(node).drive().wipe();
        }
        NEWCOMERS.forEach(cluster::start);
        cluster.world.runFor(20_000);
        acceptLoss(List.of());
        cluster.world.runFor(20_000);

        assertThatThrownBy(() -> cluster.recover(restored, EXACT)).hasMessageContainingAll("restored from", "--yes");
        cluster.recover(restored, WITH_LOSS);

        assertThat(archive.export(archive.find("t"))).isEqualTo(lost.export(source));
    }
}
