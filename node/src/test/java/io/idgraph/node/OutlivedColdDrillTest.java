package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.rpc.TimeLimit;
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
    void norIfProductionIsChosenWithoutConsent() {
        long production = folderOf(archive);
        drill.archive.archive();
        ArchiveScenes.delete(drill.archive, "shop");
        RestoreFixture heir = drill.archive.elsewhere();

        assertThat(heir.run(allOf(production, false)).error()).contains("--yes");
        assertThat(heir.restore(allOf(production, true)).name()).isEqualTo("shop");
    }

    @Test
    void norInAColdRestoreOfProduction() {
        drill.archive.archive();
        String folder = ArchivePaths.number(folderOf(drill.archive));
        ArchiveScenes.delete(drill.archive, "shop");
        drill.restoreBackup();

        assertThatThrownBy(() -> drill.recover("shop", RecoveryRequest.WITH_LOSS))
                .hasMessageContaining(folder);
        assertThat(drill.archive.elsewhere().run(ArchiveScenes.ALL).error()).contains("--cluster");
        drill.archive.store().names().stream()
                .filter(name -> name.startsWith(folder))
                .forEach(drill.archive.store()::lose);
        drill.recover("shop", RecoveryRequest.EXACT);

        assertThat(drill.has("shop", "login:bob")).isTrue();
    }

    private static long folderOf(RestoreFixture fixture) {
        return ArchiveScenes.backups(fixture, service -> service.status(TimeLimit.NONE))
                .setting()
                .cluster();
    }

    private static RestoreRequest allOf(long folder, boolean acceptsLoss) {
        return new RestoreRequest(
                RestoreFixture.URL, null, RestoreRequest.END, RestoreRequest.END, null, 0, folder, false, acceptsLoss);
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
