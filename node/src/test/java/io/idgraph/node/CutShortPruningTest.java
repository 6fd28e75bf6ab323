package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.simulated.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Pruning deletes a snapshot's manifest first, and a control leader can be lost before it deletes the parts. */
class CutShortPruningTest extends BackupFixture {
    private final TenantEntry tenant = cluster.put("t", 1);
    private final long id = set(Duration.ofSeconds(5));

    @Test
    void aReplacedSnapshotLeavesTheArchive() {
        assertThat(leftOfOldSnapshot(false, false)).isEmpty();
    }

    @Test
    void soDoesOneThatHasLostItsManifest() {
        assertThat(leftOfOldSnapshot(true, false)).isEmpty();
    }

    @Test
    void alsoUnderALeaderThatNeverSawTheManifest() {
        assertThat(leftOfOldSnapshot(true, true)).isEmpty();
    }

    private List<String> leftOfOldSnapshot(boolean isCutShort, boolean isLeaderLost) {
        write(tenant, 3);
        now("t", null);
        var old = snapshots(id, tenant).getLast();
        write(tenant, 3);
        now("t", null);
        if (isCutShort) {
            await(archive.delete(ArchivePaths.manifest(old)));
        }
        if (isLeaderLost) {
            cluster.nodeMachines().forEach(Machine::kill);
            cluster.startStopped();
        }
        cluster.world.runFor(300_000);
        return objects(ArchivePaths.parts(old.id()));
    }
}
