package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cluster.api.Editions;
import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.api.RestoreProgress;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.control.api.Levels;
import io.idgraph.control.api.Quota;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cold backup from before an upgrade was finalized is restored beside an archive from after that. */
class BackupBeforeFinalizeTest {
    private static final Quota QUOTA = new Quota(5_000, Quota.UNLIMITED, Quota.UNLIMITED);

    private final AtomicReference<Levels> release = new AtomicReference<>(new Levels(Levels.SECOND, Levels.SECOND));
    private final TestCluster cluster =
            new TestCluster(1, TestCluster.TINY, _ -> 4L << 30, 3, _ -> 1, _ -> release.get());
    private final RestoreFixture archive = new RestoreFixture(cluster);
    private final TenantEntry shop = archive.tenant("shop", 1);

    private final LossFixture disks = new LossFixture(cluster) {};

    private void goBack(boolean isSnapshotTaken) {
        disks.write(shop, "login:ada");
        archive.archive();
        cluster.world.runFor(10_000);
        List<Drive.Image> backup = disks.backUp();
        disks.write(shop, "login:bob");
        upgrade();
        cluster.wish(new Change.QuotaSet(shop.id(), QUOTA));
        disks.write(shop, "login:eve");
        cluster.write("n1", shop, TestCluster.operator(Op.ERASE, "e", 5, "login:ada"));
        if (isSnapshotTaken) {
            archive.snapshotAll();
        }
        cluster.world.runFor(10_000);
        disks.restore(backup);
        disks.awaitCensus();
    }

    @Test
    void itGetsTheLaterQuota() {
        goBack(false);

        assertThat(archive.find("shop").quota()).isEqualTo(QUOTA);
    }

    @Test
    void noRecordsAreFreedBeforeTheArchiveCanBeLoaded() {
        goBack(false);
        var freeingFirst = new RecoveryRequest(false, false, true, null);

        assertThatThrownBy(() -> cluster.recover(shop, freeingFirst)).hasMessageContaining("finalize");
        finalizeUpgrade();

        assertThat(cluster.recover(shop, freeingFirst).keptAs()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsTenantsCanServeAtTheOlderLevelSoThatTheOlderReleaseCanReturn(boolean isSnapshotTaken) {
        goBack(isSnapshotTaken);

        assertThatThrownBy(() -> cluster.recover(shop, RecoveryRequest.EXACT)).hasMessageContaining("finalize");
        cluster.recover(shop, RecoveryRequest.WITH_LOSS);

        assertThat(Stream.of("login:ada", "login:bob", "login:eve")
                        .filter(person -> disks.idOf(archive.find("shop"), person) != null))
                .containsExactly("login:bob");
    }

    @Test
    void anArchiveThatBeganLaterIsReadByACensus() {
        disks.write(shop, "login:ada");
        cluster.world.runFor(10_000);
        List<Drive.Image> backup = disks.backUp();
        upgrade();
        archive.archive();
        disks.write(shop, "login:bob");
        cluster.world.runFor(10_000);
        disks.restore(backup);
        disks.awaitCensus();

        disks.setArchive();
        cluster.world.runFor(10_000);
        finalizeUpgrade();
        cluster.world.runFor(10_000);
        cluster.recover(shop, RecoveryRequest.WITH_LOSS);

        assertThat(disks.idOf(archive.find("shop"), "login:bob")).isNotNull();
    }

    @Test
    void aTenantThatWasMadeAfterTheCopiesIsRestoredUpToTheUpgrade() {
        archive.archive();
        cluster.world.runFor(10_000);
        List<Drive.Image> backup = disks.backUp();
        disks.write(archive.tenant("young", 1), "login:bob");
        archive.snapshotAll();
        upgrade();
        cluster.world.runFor(10_000);
        disks.restore(backup);
        disks.awaitCensus();

        var withConsent = new RestoreRequest(
                RestoreFixture.URL, "young", RestoreRequest.END, RestoreRequest.END, null, 0, 0, false, true);

        assertThat(archive.failureOf(withConsent)).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void suchARestoreNeedsConsentAndHasTheLaterErasures(boolean isSnapshotTaken) {
        goBack(isSnapshotTaken);
        RestoreFixture other = elsewhereAtOlderLevel();
        RestoreRequest request = RestoreFixture.one("shop", null, 0);

        assertThat(other.failureOf(request)).contains("finalize", "level");
        TenantEntry restored = other.restore(ArchiveScenes.withYes(request));

        assertThat(other.export(restored))
                .flatMap(ProfileView::members)
                .map(Object::toString)
                .containsExactly("login:bob");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noConsentRestoresItWithoutErasuresThatOnlyTheLaterLevelHas(boolean isSnapshotTaken) {
        goBack(isSnapshotTaken);
        RestoreFixture other = elsewhereAtOlderLevel();
        ArchiveScenes.objects(other, "/removals/").forEach(other.store()::lose);
        RestoreRequest request = RestoreFixture.one("shop", null, 0);

        assertThat(other.failureOf(ArchiveScenes.withYes(request))).contains("erasures", "finalize");
        assertThat(other.failureOf(request.acceptingLostErasures())).contains("erasures", "finalize");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norRecoversIt(boolean isSnapshotTaken) {
        goBack(isSnapshotTaken);
        ArchiveScenes.objects(archive, "/removals/").forEach(archive.store()::lose);

        assertThatThrownBy(() -> cluster.recover(shop, RecoveryRequest.WITH_LOSS))
                .hasMessageContainingAll("erasures", "finalize");
        assertThatThrownBy(() -> cluster.recover(shop, RecoveryRequest.WITH_LOSS.acceptingLostErasures()))
                .hasMessageContainingAll("erasures", "finalize");
        finalizeUpgrade();
        cluster.recover(shop, RecoveryRequest.WITH_LOSS);

        assertThat(disks.idOf(archive.find("shop"), "login:ada")).isNull();
        assertThat(disks.idOf(archive.find("shop"), "login:eve")).isNotNull();
    }

    @Test
    void andItsAcceptedLossesAreReported() {
        var result = new RestoreProgress.Result(
                "shop", RestoreProgress.Status.RESTORED, 1, 0, false, null, List.of(Editions.REST_IS_LATER), 7L);
        var progress = new RestoreProgress(true, 1, null, List.of(result));

        assertThat(RestoreProgress.read(progress.writeTo(new ByteWriter()).reader()))
                .isEqualTo(progress);
    }

    private RestoreFixture elsewhereAtOlderLevel() {
        return archive.elsewhere(new TestCluster(
                2, TestCluster.TINY, _ -> 4L << 30, 3, _ -> 1, _ -> new Levels(Levels.SECOND, Levels.SECOND)));
    }

    private void upgrade() {
        release.set(Levels.OF_THIS_RELEASE);
        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();
        finalizeUpgrade();
    }

    private void finalizeUpgrade() {
        cluster.world.runFor(5_000);
        cluster.call("n0", _ -> cluster.administration("n0").finalizeUpgrade());
        cluster.world.runFor(5_000);
    }
}
