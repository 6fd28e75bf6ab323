package io.idgraph.node;

import static io.idgraph.node.TestCluster.CALL_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One cold backup of a cluster with an archive is restored several times, while the clocks go wrong. */
class RestoredEraTest extends LossFixture {
    private static final long HOUR_MILLIS = 3_600_000;

    private final RestoreFixture archive = new RestoreFixture(cluster);

    @ParameterizedTest
    @CsvSource({"1, 0", "4, 0", "1, -1", "4, 24"})
    void eachRestoreGoesOnPastAllEarlierOnes(int partitions, int firstSkewHours) {
        TenantEntry tenant = tenantWithHistory(partitions);
        List<Drive.Image> backup = archiveAndBackUp();
        long start = wallMillis();

        restoreAt(backup, start + firstSkewHours * HOUR_MILLIS);
        long first = write(tenant, "cookie:first");
        String firstId = idOf(tenant, "cookie:first");
        restoreAt(backup, start + Math.min(0, firstSkewHours) * HOUR_MILLIS);

        assertThat(write(tenant, "cookie:second")).isGreaterThan(first);
        assertThat(idOf(tenant, "cookie:second")).isNotEqualTo(firstId);
        assertThat(idOf(tenant, "cookie:kept")).isNotNull();
        assertFeedsAreGone(tenant, first);
    }

    @Test
    void andPastTheLeapsThatTheirSnapshotsShow() {
        TenantEntry tenant = tenantWithHistory(1);
        List<Drive.Image> backup = archiveAndBackUp();
        long start = wallMillis();
        restoreAt(backup, start);
        setArchive();
        cluster.nodeMachines().forEach(machine -> machine.jumpWallClock(100 * HOUR_MILLIS));
        cluster.nodeMachines().forEach(Machine::losePower);
        cluster.startStopped();
        long first = write(tenant, "cookie:first");
        archive.snapshotAll();

        restoreAt(backup, start);

        assertThat(write(cluster.put("new", 1), "cookie:second"))
                .as("in the census's era")
                .isGreaterThan(first);
        cluster.recover(tenant, RecoveryRequest.WITH_LOSS);
        assertThat(idOf(archive.find("t"), "cookie:first")).isNotNull();
        assertThat(write(archive.find("t"), "cookie:second")).isGreaterThan(first);
    }

    @Test
    void theCensusWaitsForAnArchiveThatTakesNoClaimUnlessItIsGivenUp() {
        TenantEntry tenant = tenantWithHistory(1);
        List<Drive.Image> backup = archiveAndBackUp();
        archive.store().setFull(true);

        stopAndMark(backup, wallMillis());
        cluster.startStoppedWithoutWaiting();
        cluster.world.runFor(60_000);

        assertThat(List.of("n0", "n1", "n2"))
                .anySatisfy(node ->
                        assertThat(cluster.node(node).problems().toString()).contains("census_waiting"));
        cluster.world.await(cluster.node("n0").backups().turnOff(TimeLimit.NONE), CALL_MILLIS);
        awaitCensus();
        assertThat(idOf(tenant, "cookie:kept")).isNotNull();
    }

    private List<Drive.Image> archiveAndBackUp() {
        archive.archive();
        cluster.world.runFor(20_000);
        return backUp();
    }

    private void restoreAt(List<Drive.Image> backup, long wallMillis) {
        stopAndMark(backup, wallMillis);
        cluster.startStopped();
        awaitCensus();
    }

    private void stopAndMark(List<Drive.Image> backup, long wallMillis) {
        long jump = wallMillis - wallMillis();
        for (int i = 0; i < backup.size(); i++) {
            Machine machine = cluster.nodeMachines().get(i);
            machine.losePower();
            machine.jumpWallClock(jump);
            machine.drive().restore(backup.get(i), false);
            mark(machine.name(), true);
        }
    }

    private long wallMillis() {
        return cluster.nodeMachines().getFirst().wallMillis();
    }
}
