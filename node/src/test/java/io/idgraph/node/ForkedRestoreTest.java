package io.idgraph.node;

import static io.idgraph.cluster.api.RecoveryRequest.EXACT;
import static io.idgraph.cluster.api.RecoveryRequest.WITH_LOSS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cluster.state.Address;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.rpc.Method;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies from before {@code upgrade finalize} that name no archive take writes, and meet their archive afterwards. */
class ForkedRestoreTest extends ColdRestoreFixture {
    ForkedRestoreTest() {
        super(BEFORE_FINALIZE);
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
        RestoreFixture other = archive.elsewhere(clusterOf(() -> BEFORE_FINALIZE));
        other.restore(RestoreFixture.one("shop", "shop", 0));
        other.archive();
        other.store().copyTo(archive.store());
        setArchive(ARCHIVE);

        recover("shop", WITH_LOSS);

        assertThat(has("shop", "login:ada")).isFalse();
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

    private void eraseAda(long ts, int flags) {
        save(new Event(Op.ERASE, "e" + ts, ts, TestCluster.identifiers("login:ada"), flags));
    }

    private void seeAda(long millisAhead) {
        long now = cluster.world.machine("n1").wallMillis();
        cluster.write("n1", archive.find("shop"), TestCluster.link(now + millisAhead, "login:ada"));
        cluster.world.runFor(10_000);
    }

    @Test
    void aFormerArchivesRemovalsCountIfTheTenantHasServedBesideThem() {
        restoreFromBeforeArchive(this::archiveErasureOfAda);
        archiveLink("login:since");
        setArchive(ARCHIVE);
        setArchive("/other");
        upgradeAndFinalize();

        assertThatThrownBy(() -> recover("shop", WITH_LOSS)).hasMessageContainingAll(ARCHIVE, "--accept-lost-erasures");
        recover("shop", WITH_LOSS.acceptingLostErasures());

        assertThat(has("shop", "login:ada")).isFalse();
    }
}
