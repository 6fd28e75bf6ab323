package io.idgraph.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.control.api.Levels;
import io.idgraph.control.api.Quota;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A cold backup from before an upgrade was finalized is restored beside an archive from after that. */
class FirstLevelBackupTest {
    private static final Quota QUOTA = new Quota(5_000, Quota.UNLIMITED, Quota.UNLIMITED);

    private final AtomicReference<Levels> release = new AtomicReference<>(new Levels(Levels.FIRST, Levels.FIRST));
    private final TestCluster cluster =
            new TestCluster(1, TestCluster.TINY, _ -> 4L << 30, 3, _ -> 1, _ -> release.get());
    private final RestoreFixture archive = new RestoreFixture(cluster);
    private final TenantEntry shop = archive.tenant("shop", 1);

    FirstLevelBackupTest() {
        var disks = new LossFixture(cluster) {};
        archive.archive();
        cluster.world.runFor(10_000);
        List<Drive.Image> backup = disks.backUp();
        release.set(Levels.OF_THIS_RELEASE);
        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();
        finalizeUpgrade();
        cluster.wish(new Change.QuotaSet(shop.id(), QUOTA));
        disks.write(shop, "login:eve");
        cluster.world.runFor(10_000);
        disks.restore(backup);
        disks.awaitCensus();
    }

    @Test
    void itGetsTheLaterQuota() {
        assertThat(archive.find("shop").quota()).isEqualTo(QUOTA);
    }

    @Test
    void noRecordsAreFreedBeforeTheArchiveCanBeLoaded() {
        var freeingFirst = new RecoveryRequest(false, false, true, null);
        assertThatThrownBy(() -> cluster.recover(shop, freeingFirst)).hasMessageContaining("finalize");
        finalizeUpgrade();

        assertThat(cluster.recover(shop, freeingFirst).keptAs()).isNull();
    }

    @Test
    @ExpectedToFail(value = "level 1 loads no tenant of the fifth edition", withExceptions = AssertionError.class)
    void itsTenantsCanServeAtTheFirstLevelSoThatTheOlderReleaseCanReturn() {
        assertThatCode(() -> cluster.recover(shop, new RecoveryRequest(false, true, false, null)))
                .doesNotThrowAnyException();
    }

    private void finalizeUpgrade() {
        cluster.world.runFor(5_000);
        cluster.call("n0", _ -> cluster.administration("n0").finalizeUpgrade());
        cluster.world.runFor(5_000);
    }
}
