package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.simulated.Machine;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RefusedDeletesTest extends BackupFixture {
    private final long id = set(Duration.ofDays(7));

    @Test
    void snapshotsGoOnAfterAnElection() {
        store.setRefusesDeletes(true);
        cluster.put("old", 1);
        newKey("old");
        Machine leader = controlLeader();
        leader.kill();
        cluster.world.runFor(10_000);
        cluster.start(leader.name());
        cluster.world.runFor(10_000);

        TenantEntry shop = cluster.put("shop", 1);

        eventually(() -> !snapshots(id, shop).isEmpty());
        assertThat(revoke(newKey("shop"))).contains(true);
    }

    @Test
    void theyAreListedUntilTheyEnd() {
        cluster.put("shop", 1);
        cluster.world.runFor(10_000);
        store.setRefusesDeletes(true);
        newKey("shop");
        awaitProblem("archive_unpruned");

        store.setRefusesDeletes(false);

        eventually(() -> problems().isEmpty());
        assertThat(objects(ArchivePaths.registers(id))).hasSize(2);
    }
}
