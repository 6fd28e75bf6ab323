package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.simulated.Drive;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A home leaps without losing anything, and the archive's snapshot follows that. */
class LeapBeforeSnapshotTest extends ColdRestoreFixture {
    @Test
    void copiesFromBeforeTheLeapRecoverWithoutConsent() {
        List<Drive.Image> early = backUp();
        archiveLink("login:bob");
        restore(backUp());
        awaitCensus();
        setArchive(ARCHIVE);
        archiveLink("login:eve");
        archive.snapshotAll();

        restore(early);
        awaitCensus();

        assertThat(recover("shop", RecoveryRequest.EXACT).keptAs()).isNull();
        assertThat(ArchiveScenes.served(archive, "shop", "ada", "bob", "eve")).hasSize(3);
    }
}
