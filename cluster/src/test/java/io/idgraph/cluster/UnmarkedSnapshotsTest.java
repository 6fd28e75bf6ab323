package io.idgraph.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.simulated.Drive;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    @ExpectedToFail(value = "no census follows what looks like a power loss", withExceptions = AssertionError.class)
    void theTenantDoesNotServeWithoutIt() {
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
