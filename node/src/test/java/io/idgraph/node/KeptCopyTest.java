package io.idgraph.node;

import static io.idgraph.node.TestCluster.CALL_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.JobProgress;
import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.TimeLimit;
import org.junit.jupiter.api.Test;

/** The records that a recovery keeps disagree with each other, so no snapshot can be taken of them. */
class KeptCopyTest extends PurgeFixture {
    @Test
    void backupsAndRestoresSucceedBesideIt() {
        TenantEntry old = tenantWithAda(4);
        setAside(old);
        String kept = cluster.recover(old, RecoveryRequest.WITH_LOSS.acceptingLostErasures())
                .keptAs();
        setArchive();
        cluster.world.runFor(60_000);

        assertThat(verify("own", null).failures()).isEmpty();
        assertThat(verify("any", ARCHIVE).failures()).isEmpty();
        assertThat(view().problems().toString()).doesNotContain("backup_behind");
        fixture.snapshotAll();
        RestoreFixture other = fixture.elsewhere();
        TenantEntry restored = other.restore(RestoreRequest.ofAll(ARCHIVE));
        assertThat(other.export(restored)).isEqualTo(fixture.export(fixture.find("shop")));
        assertThat(fixture.exists(kept)).isTrue();
    }

    private JobProgress verify(String job, String url) {
        JobProgress progress =
                cluster.world.await(cluster.node("n0").backups().verify(job, url, TimeLimit.NONE), CALL_MILLIS);
        return progress.done() ? progress : verify(job, url);
    }
}
