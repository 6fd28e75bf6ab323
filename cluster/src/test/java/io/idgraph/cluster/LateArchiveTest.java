package io.idgraph.cluster;

import static io.idgraph.cluster.api.RecoveryRequest.EXACT;
import static io.idgraph.cluster.api.RecoveryRequest.WITH_LOSS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cluster.state.Address;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.catalog.Change;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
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
    void aDeletedTenantThatHasServedSinceIsOnlySetAside() {
        restoreFromBeforeArchive(() -> delete(archive, "shop"));
        long since = write(original, "login:since");
        setArchive(ARCHIVE);

        assertAdaIsNotServed();
        assertThatThrownBy(() -> recover("shop", WITH_LOSS)).hasMessageContaining("has the tenant's deletion");
        assertThat(cluster.call("n0", service -> service.remains(original)).values())
                .contains(since);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neitherASecondMarkNorAWrongUrlHidesTheArchive(boolean marksAgain) {
        restoreFromBeforeArchive(this::archiveErasureOfAda);
        archiveLink("login:since");
        if (marksAgain) {
            restore(backUp());
            awaitCensus();
        } else {
            setArchive("/typo");
        }
        setArchive(ARCHIVE);

        assertAdaIsNotServed();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsOwnLoneSnapshotIsNoOtherHistory(boolean movesAgain) {
        restoreFromBeforeArchive(() -> {});
        archive.store().names().forEach(archive.store()::lose);
        archiveLink("login:since");
        archive.loneSnapshot(original);
        archiveLink("login:last");
        if (movesAgain) {
            restore(backUp());
            awaitCensus();
        }
        setArchive(ARCHIVE);

        assertThat(has("shop", "login:last")).isTrue();
    }

    @Test
    void theKeptCopyLacksThoseWhomTheOtherHistoryErased() {
        restoreFromBeforeArchive(this::archiveErasureOfAda);
        archiveLink("login:since");
        setArchive(ARCHIVE);
        String copy = recover("shop", WITH_LOSS).keptAs();

        recover(copy, EXACT);

        assertThat(has(copy, "login:ada")).isFalse();
    }

    @Test
    void anErasureSinceTheRestoreHoldsThoughTheOtherHistoryHasHigherPositions() {
        restoreFromBeforeArchive(() -> archiveLink("login:eve"));
        archiveErasureOfAda();
        RestoreFixture other = archive.elsewhere();
        other.restore(RestoreFixture.one("shop", "shop", 0));
        other.archive();
        other.store().copyTo(archive.store());
        setArchive(ARCHIVE);

        recover("shop", WITH_LOSS);

        assertThat(has("shop", "login:ada")).isFalse();
    }

    @Test
    void aBackupThatNamesNoArchiveDoesNotBuryIt() {
        restoreFromBeforeArchive(this::archiveErasureOfAda);
        setArchive(ARCHIVE);

        assertAdaIsNotServed();
    }

    @Test
    void anErasureSinceTheRestoreTakesWhatOnlyTheArchiveHasOfHer() {
        restoreFromBeforeArchive(() -> {
            cluster.write("n1", original, TestCluster.link(2, "login:ada", "cookie:hers"));
            cluster.world.runFor(10_000);
        });
        archiveErasureOfAda();
        setArchive(ARCHIVE);

        recover("shop", WITH_LOSS);

        assertThat(has("shop", "cookie:hers")).isFalse();
    }

    @Test
    void whatItTookMeanwhileIsKeptAndItsErasuresHold() {
        restoreFromBeforeArchive(() -> archiveLink("login:eve"));
        archiveLink("login:since");
        archiveErasureOfAda();
        setArchive(ARCHIVE);

        assertThatThrownBy(() -> recover("shop", EXACT)).hasMessageContaining("--yes");
        String copy = recover("shop", WITH_LOSS).keptAs();
        recover(copy, EXACT);

        assertThat(List.of(has("shop", "login:eve"), has("shop", "login:ada"), has(copy, "login:since")))
                .containsExactly(true, false, true);
    }

    @Test
    void tenantsOfWhichTheArchiveHasNoMoreGoOnAndAreArchived() {
        restoreFromBeforeArchive(() -> {});
        archiveLink("login:since");
        write(archive.tenant("new", 1), "login:new");
        setArchive(ARCHIVE);
        archiveLink("login:last");
        turnArchiveOff();
        setArchive(ARCHIVE);

        assertThat(List.of(has("shop", "login:since"), has("new", "login:new"))).containsOnly(true);
        assertThat(idOf(archive.restore(RestoreFixture.one("shop", "copy", 0)), "login:last"))
                .isNotNull();
    }

    @Test
    void aRecoveryBeforeItIsSetDoesNotHideTheArchive() {
        restoreFromBeforeArchive(this::archiveErasureOfAda);
        new FaultyPeer(cluster.world)
                .send(
                        Method.STOP_HOME,
                        new Address(original.home(), original.id()).request().i64(original.seed()));
        cluster.awaitSetAside(true);
        recover("shop", EXACT);

        setArchive(ARCHIVE);
        recover("shop", WITH_LOSS);

        assertThat(has("shop", "login:ada")).isFalse();
    }

    @Test
    void aLinkThatAnOutdatedSuppressionRefusedErasesNobody() {
        eraseAda(5, Flags.SUPPRESS);
        restoreFromBeforeArchive(() -> {
            cluster.write("n1", original, TestCluster.operator(Op.UNSUPPRESS, "u", 6, "login:ada"));
            seeAda(0);
        });
        seeAda(1_000);
        setArchive(ARCHIVE);

        recover("shop", WITH_LOSS);

        assertThat(has("shop", "login:ada")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {5, 7})
    void anErasureSinceTheRestoreLiftsNoArchivedSuppression(long ts) {
        eraseAda(5, Flags.NONE);
        restoreFromBeforeArchive(() -> eraseAda(6, Flags.SUPPRESS));
        eraseAda(ts, Flags.NONE);
        setArchive(ARCHIVE);

        recover("shop", WITH_LOSS);
        seeAda(1_000);

        assertThat(has("shop", "login:ada")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {5, 7})
    void aSuppressionSinceTheRestoreHoldsBesideAnArchivedErasure(long ts) {
        restoreFromBeforeArchive(() -> eraseAda(6, Flags.NONE));
        eraseAda(ts, Flags.SUPPRESS);
        setArchive(ARCHIVE);

        recover("shop", WITH_LOSS);
        seeAda(1_000);

        assertThat(has("shop", "login:ada")).isFalse();
    }

    @Test
    void soDoesOneThatIsDatedBeforeAnErasureThatBothHistoriesHave() {
        assertThatABackdatedSuppressionHolds(() -> save(TestCluster.link(9, "login:bob")));
    }

    @Test
    void evenIfSheHasReturnedInTheArchive() {
        assertThatABackdatedSuppressionHolds(() -> seeAda(0));
    }

    @Test
    void anArchivedUnsuppressHoldsBeforeSheHasReturned() {
        eraseAda(5, Flags.SUPPRESS);
        restoreFromBeforeArchive(() -> save(TestCluster.operator(Op.UNSUPPRESS, "u", 6, "login:ada")));
        seeAda(0);
        setArchive(ARCHIVE);

        recover("shop", WITH_LOSS);
        seeAda(1_000);

        assertThat(has("shop", "login:ada")).isTrue();
    }

    private void assertThatABackdatedSuppressionHolds(Runnable archived) {
        eraseAda(5, Flags.NONE);
        restoreFromBeforeArchive(archived);
        eraseAda(4, Flags.SUPPRESS);
        setArchive(ARCHIVE);

        recover("shop", WITH_LOSS);
        seeAda(1_000);

        assertThat(has("shop", "login:ada")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void movingToTheArchiveOfADrillFromCopiesSetsNothingAside(boolean hadItsOwn) {
        restoreFromBeforeArchive(() -> {});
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

    private void eraseAda(long ts, int flags) {
        save(new Event(Op.ERASE, "e" + ts, ts, TestCluster.identifiers("login:ada"), flags));
    }

    private void seeAda(long millisAhead) {
        long now = cluster.world.machine("n1").wallMillis();
        cluster.write("n1", archive.find("shop"), TestCluster.link(now + millisAhead, "login:ada"));
        cluster.world.runFor(10_000);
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
