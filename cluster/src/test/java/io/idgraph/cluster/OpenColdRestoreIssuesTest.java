package io.idgraph.cluster;

import static io.idgraph.cluster.api.RecoveryRequest.EXACT;
import static io.idgraph.cluster.api.RecoveryRequest.WITH_LOSS;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.catalog.Change;
import io.idgraph.simulated.Drive;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a cold restore gets wrong, though an archive has the evidence. Each has a file in journal/bugs. */
class OpenColdRestoreIssuesTest extends ColdRestoreFixture {
    @Test
    @ExpectedToFail(
            value = "the census ignores the mark that a restored cluster leaves",
            withExceptions = AssertionError.class)
    void aSecondRestoreDoubtsAnArchiveThatTheFirstLeft() {
        restoreBackup();
        setArchive("/other");
        archiveErasureOfAda();
        restoreBackup();
        setArchive("/other");

        assertAdaIsNotServed();
    }

    @Test
    @ExpectedToFail(value = "only a census takes an archive's deletions", withExceptions = AssertionError.class)
    void aDeletionInTheMovedArchiveHolds() {
        setArchive("/other");
        delete(archive, "shop");
        restoreBackup();
        setArchive("/other");

        assertThat(archive.exists("shop")).as("the deleted tenant exists").isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "backup set does not compare tenants with their folders",
            withExceptions = AssertionError.class)
    void aBackupThatNamesNoArchiveDoesNotBuryIt() {
        turnArchiveOff();
        archive.store().names().forEach(archive.store()::lose);
        cluster.world.runFor(10_000);
        List<Drive.Image> without = backUp();
        archive.archive();
        archiveErasureOfAda();
        restore(without);
        awaitCensus();
        setArchive(ARCHIVE);

        assertAdaIsNotServed();
    }

    @Test
    @ExpectedToFail(value = "the census takes every folder's revocations", withExceptions = AssertionError.class)
    void aKnownDrillRevokesNoKeyOfProduction() {
        KeyHash key = KeyHash.of("production");
        cluster.wish(new Change.KeyCreated(new KeyEntry(key, "shop", KeyScope.READ, 0, "")));
        cluster.world.runFor(10_000);
        RestoreFixture drill = archive.elsewhere();
        drill.restore(RestoreFixture.one("shop", "shop", 0));
        drill.archive();
        drill.cluster.wish(new Change.KeyRevoked(key));
        drill.cluster.world.runFor(10_000);
        drill.store().copyTo(archive.store());
        objectsOf("rival", () -> cluster.world.runFor(90_000));
        restoreBackup();

        assertThat(cluster.failureOf("n1", _ -> cluster.administration("n1").key(key)))
                .as("the key's refusal")
                .isNull();
    }

    @Test
    @ExpectedToFail(
            value = "a kept copy's lineage follows from its name and seed",
            withExceptions = AssertionError.class)
    void aSecondKeptCopyOutlivesTheDeletionOfTheFirst() {
        restoreBackup();
        archive.archive();
        archiveErasureOfAda();
        restoreBackup();
        String first = recover("shop", WITH_LOSS).keptAs();
        setArchive(ARCHIVE);
        delete(archive, first);
        restoreBackup();
        String second = recover("shop", WITH_LOSS).keptAs();
        recover(second, EXACT);
        archive.archive();

        assertThat(archive.failureOf(RestoreFixture.one(second, "copy", 0)))
                .as("the restore's refusal")
                .isNull();
    }

    private void assertAdaIsNotServed() {
        boolean isOpen = cluster.failureOf("n1", service -> service.describe(original)) == null;
        assertThat(isOpen && has("shop", "login:ada"))
                .as("the erased person is served")
                .isFalse();
    }

    private static void delete(RestoreFixture in, String name) {
        in.cluster.call("n0", service -> service.deleteTenant(name));
        in.cluster.world.runFor(10_000);
    }
}
