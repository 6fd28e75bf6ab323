package io.idgraph.node;

import static io.idgraph.cluster.api.RecoveryRequest.WITH_LOSS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Op;
import io.idgraph.rpc.TimeLimit;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** A tenant is recovered after its cluster has left the archive that has its lost erasures. */
class FormerRemovalsTest extends ColdRestoreFixture {
    @Test
    void theyHoldAfterAMove() {
        loseErasureAndMove();

        assertThatRecoveryLacksAda();
    }

    @Test
    void andAfterBackupOff() {
        archiveErasureOfAda();
        restoreBackup();
        turnArchiveOff();

        assertThatRecoveryLacksAda();
    }

    @Test
    void thoseOfALaterDrillThereDoNot() {
        archiveLink("login:eve");
        restoreBackup();
        RestoreFixture drill = archive.elsewhere();
        setArchive("/other");
        TenantEntry copy = drill.restore(RestoreFixture.one("shop", "shop", 0));
        drill.archive();
        drill.cluster.write("n0", copy, TestCluster.operator(Op.ERASE, "e", 5, "login:ada"));
        drill.cluster.world.runFor(10_000);
        drill.store().copyTo(archive.store());

        recover("shop", WITH_LOSS.acceptingLostErasures());

        assertThat(has("shop", "login:ada")).isTrue();
    }

    @Test
    void aRecoveryWaitsForThatArchiveUntilItIsAbandoned() {
        loseErasureAndMove();
        archive.store().setUnreachable(true);

        assertThatThrownBy(() -> recover("shop", WITH_LOSS.acceptingLostErasures()))
                .hasMessageContainingAll(ARCHIVE, "--abandon");
        cluster.call("n0", _ -> cluster.node("n0").backups().set("/other", OptionalLong.empty(), true, TimeLimit.NONE));

        assertThat(recover("shop", WITH_LOSS.acceptingLostErasures()).keptAs()).isNotNull();
    }

    private void loseErasureAndMove() {
        archiveErasureOfAda();
        restoreBackup();
        setArchive("/other");
    }

    private void assertThatRecoveryLacksAda() {
        assertThatThrownBy(() -> recover("shop", WITH_LOSS)).hasMessageContainingAll(ARCHIVE, "--accept-lost-erasures");
        recover("shop", WITH_LOSS.acceptingLostErasures());
        assertThat(has("shop", "login:ada")).isFalse();
    }
}
