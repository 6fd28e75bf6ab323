package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change.ReplicasWanted;
import io.idgraph.platform.InternalErrors;
import io.idgraph.simulated.SimulatedStore;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UploadOutlivesReplicaTest extends BackupFixture {
    @Test
    void aReplicaThatLeavesWhileItsDraftOpensLeavesTheLogToItsSuccessor() {
        TenantEntry tenant = cluster.put("t", 1);
        set(Duration.ofDays(7));
        cluster.world.addMachine("n3");
        cluster.start("n3");
        cluster.world.runFor(60_000);
        cluster.wish(
                new ReplicasWanted(tenant.home(), Stream.of("n0", "n1", "n2").toList()));
        cluster.world.runFor(20_000);
        SimulatedStore.Hold opening = store.holdNext(SimulatedStore.Step.OPEN, name -> name.contains("/log"));
        long position = write(tenant, 3);
        eventually(opening::hasCall);
        String writer = cluster.node("n0").replicas().group(tenant.home()).leader();
        cluster.wish(new ReplicasWanted(
                tenant.home(),
                Stream.of("n0", "n1", "n2", "n3")
                        .filter(node -> !node.equals(writer))
                        .toList()));
        eventually(() -> cluster.node(writer).replicas().group(tenant.home()) == null);
        long errors = InternalErrors.count();

        opening.release();
        cluster.world.runFor(20_000);

        assertThat(InternalErrors.count()).isEqualTo(errors);
        assertThat(status().tenants().getFirst().archivedTo()).isEqualTo(position);
    }
}
