package io.idgraph.node;

import static io.idgraph.cluster.api.RecoveryRequest.EXACT;
import static io.idgraph.cluster.api.RecoveryRequest.WITH_LOSS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.catalog.Change;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.simulated.Drive;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cold restores of copies that do not name the archive, or the folder, which has the rest of their history. */
class LateArchiveTest extends ColdRestoreFixture {
    @Test
    void aSecondRestoreDoubtsAnArchiveThatTheFirstLeft() {
        restoreBackup();
        setArchive("/other");
        archiveErasureOfAda();
        restoreBackup();
        setArchive("/other");

        assertAdaIsNotServed();
    }

    @Test
    void aRecoveryNamesTheArchiveThatTheRestoredClusterHasLeft() {
        archiveErasureOfAda();
        restoreBackup();
        setArchive("/other");

        assertThatThrownBy(() -> recover("shop", EXACT))
                .hasMessageContainingAll("erased people may come back", ARCHIVE);
    }

    @Test
    void aDeletionInTheMovedArchiveHolds() {
        setArchive("/other");
        delete(archive, "shop");
        restoreBackup();
        setArchive("/other");

        assertThat(archive.exists("shop")).as("the deleted tenant exists").isFalse();
    }

    @Test
    void soDoItsRevocationsAndNewKeys() {
        KeyHash revoked = makeKey("revoked");
        List<Drive.Image> withKey = backUp();
        setArchive("/other");
        cluster.wish(new Change.KeyRevoked(revoked));
        KeyHash later = makeKey("later");
        restore(withKey);
        awaitCensus();
        setArchive("/other");

        assertThat(refusalOf(revoked)).isEqualTo(Failure.NOT_FOUND);
        assertThat(refusalOf(later)).isNull();
    }

    @Test
    void aRecoveryKnowsOfTheDeletionThoughTheOldArchiveWasSetFirst() {
        setArchive("/other");
        delete(archive, "shop");
        restoreBackup();
        setArchive(ARCHIVE);
        setArchive("/other");

        assertThatThrownBy(() -> recover("shop", WITH_LOSS)).hasMessageContaining("has the tenant's deletion");
    }

    @Test
    void aBackupThatNamesNoArchiveDoesNotBuryIt() {
        restoreFromBeforeArchive(this::archiveErasureOfAda);
        setArchive(ARCHIVE);

        assertAdaIsNotServed();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void movingToTheArchiveOfADrillFromCopiesSetsNothingAside(boolean hadItsOwn) {
        restoreFromBeforeArchive(() -> {});
        turnArchiveOff();
        if (hadItsOwn) {
            setArchive("/own");
        }
        List<Drive.Image> production = backUp();
        restore(production);
        awaitCensus();
        setArchive("/drill");
        archiveLink("login:drill");
        rebootOn(production);
        setArchive("/drill");

        assertThat(has("shop", "login:ada")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesMovingToThatOfADrillFromTheArchive(boolean copiesNameOne) {
        if (copiesNameOne) {
            restoreBackup();
        } else {
            restoreFromBeforeArchive(() -> {});
        }
        setArchive(ARCHIVE);
        archive.snapshotAll();
        makeKey("shared");
        RestoreFixture drill = archive.elsewhere();
        drill.restore(RestoreFixture.one("shop", "shop", 0));
        drill.cluster.call(
                "n0", _ -> drill.cluster.node("n0").backups().set("/drill", OptionalLong.empty(), TimeLimit.NONE));
        drill.snapshotAll();
        drill.cluster.world.store("/drill").copyTo(cluster.world.store("/drill"));
        setArchive("/drill");

        assertThat(has("shop", "login:ada")).isTrue();
    }

    @Test
    void aKnownDrillRevokesNoKeyOfProduction() {
        KeyHash key = makeKey("production");
        RestoreFixture drill = archive.elsewhere();
        drill.restore(RestoreFixture.one("shop", "shop", 0));
        drill.archive();
        drill.cluster.wish(new Change.KeyRevoked(key));
        drill.cluster.world.runFor(10_000);
        drill.store().copyTo(archive.store());
        objectsOf("rival", () -> cluster.world.runFor(90_000));
        restoreBackup();

        assertThat(refusalOf(key)).isNull();
    }

    @Test
    void aSecondKeptCopyOutlivesTheDeletionOfTheFirst() {
        var later = restoreBackupPastLaterCopies();
        archive.archive();
        archiveErasureOfAda();
        restore(later);
        awaitCensus();
        String first = recover("shop", WITH_LOSS).keptAs();
        setArchive(ARCHIVE);
        delete(archive, first);
        restore(later);
        awaitCensus();
        String second = recover("shop", WITH_LOSS).keptAs();
        recover(second, EXACT);
        archive.archive();

        assertThat(archive.failureOf(RestoreFixture.one(second, "copy", 0)))
                .as("the restore's refusal")
                .isNull();
    }

    private KeyHash makeKey(String secret) {
        KeyHash key = KeyHash.of(secret);
        cluster.wish(new Change.KeyCreated(new KeyEntry(key, "shop", KeyScope.READ, 0, "")));
        cluster.world.runFor(10_000);
        return key;
    }

    private Failure refusalOf(KeyHash key) {
        return cluster.failureOf("n1", _ -> cluster.administration("n1").key(key));
    }
}
