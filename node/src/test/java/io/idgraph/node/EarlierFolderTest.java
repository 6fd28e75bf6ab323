package io.idgraph.node;

import static io.idgraph.cluster.api.RecoveryRequest.EXACT;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Quota;
import io.idgraph.control.catalog.Change;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A census of a cluster whose directory still names a folder that it no longer writes to. */
class EarlierFolderTest extends ColdRestoreFixture {
    private final String earlier = archive.store().names().getFirst().split("/", -1)[0];

    @ParameterizedTest
    @ValueSource(strings = {ARCHIVE, "/other"})
    void theCensusOfAShardDoesNotWaitForIt(String url) {
        restoreBackup();
        setArchive(url);
        deleteEarlierFolder();
        cluster.wish(new Change.CensusAsked(original.home()));
        cluster.world.runFor(1_000);
        awaitCensus();

        assertThat(has("shop", "login:ada")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {ARCHIVE, "/other"})
    void aColdRestoreTakesTheFolderThatReplacedIt(String url) {
        turnArchiveOff();
        setArchive(url);
        archiveLink("login:eve");
        deleteEarlierFolder();
        for (int i = 0; i < backup.size(); i++) {
            cluster.nodeMachines().get(i).kill();
            cluster.nodeMachines().get(i).drive().restore(backup.get(i), false);
            mark("n" + i, true);
        }
        cluster.startStoppedWithoutWaiting();
        cluster.world.runFor(20_000);
        if (!url.equals(ARCHIVE)) {
            setArchive(url);
        }
        awaitCensus();

        recover("shop", EXACT);
        assertThat(has("shop", "login:eve")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFolderThatACensusHasTakenUndoesNoQuota(boolean isLater) {
        var quota = new Quota(9_000, Quota.UNLIMITED, Quota.UNLIMITED);
        // As many elections would.
        cluster.wish(new Change.Leapt(1L << 36, 0, 0, 0));
        if (isLater) {
            turnArchiveOff();
        }
        archive.archive();
        restoreBackup();
        cluster.wish(new Change.QuotaSet(original.id(), quota));
        cluster.world.runFor(10_000);
        restore(backUp());
        awaitCensus();

        assertThat(archive.find("shop").quota()).isEqualTo(quota);
    }

    private void deleteEarlierFolder() {
        archive.store().names().stream()
                .filter(name -> name.startsWith(earlier))
                .forEach(archive.store()::lose);
    }
}
