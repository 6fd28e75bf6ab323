package io.idgraph.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cluster.api.RecoveryRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A drill on copies of production's disks takes over its archive, just after production has archived bob and died. */
class OutlivedColdDrillTest extends ColdRestoreFixture {
    /** The same seed gives it the same disks and archive. */
    private final ColdRestoreFixture drill = new ColdRestoreFixture() {};

    @BeforeEach
    void outliveDrill() {
        drill.restoreBackup();
        archiveLink("login:bob");
        archive.store().copyTo(drill.archive.store());
    }

    @Test
    void aRestoreAsksWhichIsMeant() {
        drill.archive.archive();

        assertThat(drill.archive.elsewhere().failureOf(ArchiveScenes.ALL)).contains("--cluster");
    }

    @Test
    void aRecoveryDoesNotCallTheDrillsHistoryExact() {
        drill.archive.archive();
        drill.archiveLink("login:drill");
        drill.restoreBackup();

        assertThatThrownBy(() -> drill.recover("shop", RecoveryRequest.EXACT))
                .hasMessageContaining("went on archiving");
    }

    @Test
    void aRestoreAlsoAsksIfTheDrillHadToRecoverItsTenant() {
        drill.restoreBackup();
        drill.recover("shop", RecoveryRequest.EXACT);
        archiveLink("login:cy");
        archive.store().copyTo(drill.archive.store());
        drill.archive.archive();

        assertThat(drill.archive.elsewhere().failureOf(ArchiveScenes.ALL)).contains("--cluster");
    }

    @Test
    void aRestoreAlsoAsksIfProductionTurnedItsBackupsOff() {
        turnArchiveOff();
        archive.store().copyTo(drill.archive.store());
        drill.archive.archive();

        assertThat(drill.archive.elsewhere().failureOf(ArchiveScenes.ALL)).contains("--cluster");
    }

    @Test
    void theDrillsDeletionDoesNotEndTheTenantUnasked() {
        drill.archive.archive();
        ArchiveScenes.delete(drill.archive, "shop");

        assertThat(drill.archive.elsewhere().failureOf(ArchiveScenes.ALL)).contains("--cluster");
    }

    @Test
    void norDoesItIfProductionTurnedItsBackupsOff() {
        turnArchiveOff();
        archive.store().copyTo(drill.archive.store());
        drill.archive.archive();
        ArchiveScenes.delete(drill.archive, "shop");

        assertThat(drill.archive.elsewhere().run(ArchiveScenes.ALL).error()).contains("--cluster");
    }

    @Test
    void aDrillThatRecoveredIsDoubtedThoughProductionTurnedItsBackupsOff() {
        drill.restoreBackup();
        drill.recover("shop", RecoveryRequest.EXACT);
        archiveLink("login:cy");
        turnArchiveOff();
        archive.store().copyTo(drill.archive.store());
        drill.archive.archive();

        assertThat(drill.archive.elsewhere().failureOf(ArchiveScenes.ALL)).contains("--cluster");
    }

    @Test
    void productionsOwnNextFolderIsNotDoubted() {
        drill.archive.store().copyTo(archive.store());
        turnArchiveOff();
        archive.archive();

        assertThat(archive.elsewhere().failureOf(ArchiveScenes.ALL)).isNull();
    }

    @Test
    void aDrillThatNeverWroteCastsNoDoubtOnALaterColdRestore() {
        drill.restoreBackup();
        drill.recover("shop", RecoveryRequest.EXACT);
        drill.archive.archive();

        assertThat(drill.archive.elsewhere().failureOf(ArchiveScenes.ALL)).isNull();
    }
}
