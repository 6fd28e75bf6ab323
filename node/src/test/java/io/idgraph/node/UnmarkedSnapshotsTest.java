package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.simulated.Drive;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every disk goes back, and only the archive has a later write. */
class UnmarkedSnapshotsTest extends LossFixture {
    private final TenantEntry tenant = tenantWithHistory(1);
    private final List<Drive.Image> snapshots;

    UnmarkedSnapshotsTest() {
        setArchive();
        cluster.world.runFor(30_000);
        snapshots = backUp();
        write(tenant, "cookie:later");
        cluster.world.runFor(30_000);
    }

    @Test
    void theTenantDoesNotServeWithoutIt() {
        rebootOn(snapshots);

        assertWaits();
    }

    @Test
    void aRecoveryBringsItBack() {
        rebootOn(snapshots);
        cluster.world.runFor(30_000);

        cluster.recover(tenant, RecoveryRequest.WITH_LOSS);

        assertThat(idOf(cluster.call("n1", service -> service.tenant("t")), "cookie:later"))
                .isNotNull();
    }

    @Test
    void whatItTookOnAFalseWordIsNotDroppedUnasked() {
        cluster.world.store(ARCHIVE).setUnreachable(true);
        rebootOn(snapshots);
        vouchForAll();
        write(tenant, "cookie:since");
        cluster.world.store(ARCHIVE).setUnreachable(false);

        assertWaits();
        assertThatThrownBy(() -> cluster.recover(tenant, RecoveryRequest.EXACT)).hasMessageContaining("--yes");
    }

    @Test
    void itServesNothingUntilTheArchiveHasAnswered() {
        cluster.world.store(ARCHIVE).setUnreachable(true);
        rebootOn(snapshots);

        assertWaits();
    }

    @Test
    void norDoesItOnceTheyAreMarked() {
        restore(snapshots);

        assertWaits();
    }

    private void assertWaits() {
        cluster.world.runFor(30_000);
        assertThat(cluster.failureOf("n1", service -> service.describe(tenant))).isNotNull();
    }
}
