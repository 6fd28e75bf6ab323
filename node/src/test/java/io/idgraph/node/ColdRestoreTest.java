package io.idgraph.node;

import static io.idgraph.cluster.api.RecoveryRequest.EXACT;
import static io.idgraph.cluster.api.RecoveryRequest.WITH_LOSS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.simulated.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a cold restore, a tenant gets all that the archive has, or waits for the operator's consent. */
class ColdRestoreTest extends ColdRestoreFixture {
    @Test
    void aLaterFolderOfTheSameClusterLosesNothing() {
        archiveLink("login:bob");
        turnArchiveOff();
        archive.archive();
        archiveLink("login:eve");
        restoreBackup();

        assertThat(recover("shop", EXACT).keptAs()).isNull();
        assertThat(has("shop", "login:eve")).isTrue();
    }

    @Test
    void aRecoveryThatIsAskedForAgainAtOnceGivesTheSameReport() {
        archiveLink("login:eve");
        restoreBackup();

        assertThat(recover("shop", EXACT)).isEqualTo(recover("shop", EXACT));
        assertThatThrownBy(() -> recover("shop", RecoveryRequest.DISCARD)).hasMessageContaining("nothing to recover");
        cluster.world.runFor(11_000);
        assertThatThrownBy(() -> recover("shop", EXACT)).hasMessageContaining("nothing to recover");
    }

    @Test
    void theFolderOfAnEarlierRestoreCountsToo() {
        var later = restoreBackupPastLaterCopies();
        archive.archive();
        archiveLink("login:eve");
        restore(later);
        awaitCensus();

        assertThatThrownBy(() -> recover("shop", EXACT)).hasMessageContaining("archived history lacks");
        recover("shop", WITH_LOSS);
        assertThat(has("shop", "login:eve")).isTrue();
    }

    @Test
    void soDoesThatOfAClusterWhichWasRestoredFromTheArchive() {
        cluster.nodeMachines().forEach(Machine::kill);
        RestoreFixture successor = archive.elsewhere();
        TenantEntry restored = successor.restore(RestoreFixture.one("shop", "shop", 0));
        successor.archive();
        successor.cluster.write("n0", restored, TestCluster.link(1, "login:eve"));
        successor.cluster.world.runFor(10_000);
        successor.store().copyTo(archive.store());
        restoreBackup();

        recover("shop", WITH_LOSS);
        assertThat(has("shop", "login:eve")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDamagedLogObjectIsNamedAndNeedsConsent(boolean followsSoundOne) {
        if (followsSoundOne) {
            archiveLink("login:bob");
        }
        List<String> damaged = objectsOf("/log/", () -> archiveLink("login:eve"));
        stopAndDamage(damaged);
        restoreBackup();

        assertThatThrownBy(() -> recover("shop", EXACT)).hasMessageContaining(damaged.getFirst());
        recover("shop", WITH_LOSS);
        assertThat(has("shop", "login:bob")).isEqualTo(followsSoundOne);
    }

    @Test
    void soDoesTheLossOfTheNewest() {
        List<String> newest = objectsOf("/log/", () -> archiveLink("login:eve"));
        cluster.world.runFor(15_000);
        stopAndDamage(List.of());
        newest.forEach(archive.store()::lose);
        restoreBackup();

        assertThatThrownBy(() -> recover("shop", EXACT)).hasMessageContaining("lacks the newest");
    }

    @Test
    void damageThatASnapshotCoversNeedsNone() {
        List<String> damaged = objectsOf("/log/", () -> archiveLink("login:eve"));
        archive.snapshotAll();
        stopAndDamage(damaged);
        restoreBackup();

        recover("shop", EXACT);
        assertThat(has("shop", "login:eve")).isTrue();
    }

    @Test
    void anOlderSnapshotStandsInForADamagedOne() {
        archiveLink("login:eve");
        stopAndDamage(List.of(objectsOf("/tenants/", archive::snapshotAll).getLast()));
        restoreBackup();

        recover("shop", EXACT);
        assertThat(has("shop", "login:eve")).isTrue();
    }

    @Test
    void anArchiveThatTheClusterLeftVouchesForNoTenant() {
        setArchive("/other");
        archiveErasureOfAda();
        restoreBackup();

        assertThatThrownBy(() -> recover("shop", EXACT)).hasMessageContaining("went on without the archive");
        setArchive("/other");
        recover("shop", EXACT);
        assertThat(has("shop", "login:ada")).isFalse();
    }

    @Test
    void theCensusAndARecoveryWaitForAnArchiveThatIsNotMounted() {
        archiveErasureOfAda();
        archive.store().setMounted(false);
        cluster.wish(new Change.CensusAsked(original.home()));
        cluster.world.runFor(20_000);
        assertThat(census().isOpen()).isTrue();
        archive.store().setMounted(true);
        awaitCensus();

        restoreBackup();
        archive.store().setMounted(false);
        assertThatThrownBy(() -> recover("shop", WITH_LOSS)).hasMessageContaining("mounted");
        assertThatThrownBy(() -> recover("shop", RecoveryRequest.DISCARD)).hasMessageContaining("mounted");
    }

    @Test
    void aKeptCopyComesBackWithoutThoseErasedInTheArchive() {
        var later = restoreBackupPastLaterCopies();
        archive.archive();
        archiveErasureOfAda();
        restore(later);
        awaitCensus();
        String copy = recover("shop", WITH_LOSS).keptAs();

        recover(copy, EXACT);
        assertThat(has(copy, "login:ada")).isFalse();
    }

    @Test
    void andWithoutThoseErasedSinceInTheTenantThatTookItsName() {
        turnArchiveOff();
        restoreBackup();
        String copy = recover("shop", WITH_LOSS).keptAs();
        turnArchiveOff();
        archiveErasureOfAda();

        recover(copy, EXACT);
        assertThat(has(copy, "login:ada")).isFalse();
    }

    @Test
    void aDiscardPassesEveryEraThatWasClaimedInTheArchive() {
        RestoreFixture other = archive.elsewhere();
        long seen = 0;
        for (int copy = 0; copy < 12; copy++) {
            seen = other.describe(other.restore(RestoreFixture.one("shop", "copy" + copy, 0)))
                    .position();
        }
        archiveLink("login:bob");
        restoreBackup();
        other.store().copyTo(archive.store());

        recover("shop", RecoveryRequest.DISCARD);
        assertThat(write(archive.find("shop"), "login:eve")).isGreaterThan(seen);
    }
}
