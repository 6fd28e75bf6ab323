package io.idgraph.node;

import static io.idgraph.cluster.api.RecoveryRequest.WITH_LOSS;
import static io.idgraph.node.TestCluster.identifiers;
import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The archives have floors of both histories of a forked tenant. */
class ForkedFloorsTest extends ColdRestoreFixture {
    private static final Event SUPPRESSION = new Event(Op.ERASE, "s", 3, identifiers("login:ada"), Flags.SUPPRESS);

    ForkedFloorsTest() {
        super(BEFORE_FINALIZE);
    }

    @Test
    void thoseOfTheForkInAnEarlierFolderDoNotPassForLaterOnes() {
        archiveTheForksFloors();
        turnArchiveOff();
        setArchive(ARCHIVE);

        recover("shop", WITH_LOSS);
        save(link(9, "login:ada"));

        assertThat(List.of("login:ada", "login:bob", "cookie:his")).noneMatch(one -> has("shop", one));
    }

    @Test
    @ExpectedToFail(value = "a restore knows of no fork", withExceptions = AssertionError.class)
    void norDoTheyInARestore() {
        archiveTheForksFloors();
        RestoreFixture other = archive.elsewhere();

        assertThat(other.export(other.restore(ArchiveScenes.withYes(RestoreFixture.one("shop", null, 0)))))
                .isEmpty();
    }

    @Test
    void aFormerArchiveUndoesNoUnsuppressOfTheKeptHistory() {
        save(SUPPRESSION);
        restoreFromBeforeArchive(() -> save(link(2, "login:bob")));
        save(operator(Op.UNSUPPRESS, "u", 6, "login:ada"));
        setArchive(ARCHIVE);
        setArchive("/other");
        upgradeAndFinalize();

        recover("shop", WITH_LOSS.acceptingLostErasures());
        save(link(9, "login:ada"));

        assertThat(has("shop", "login:ada")).isTrue();
    }

    private void archiveTheForksFloors() {
        restoreFromBeforeArchive(() -> save(link(2, "login:bob", "cookie:his"), SUPPRESSION));
        save(operator(Op.ERASE, "a", 5, "login:ada"), operator(Op.ERASE, "b", 5, "login:bob"));
        setArchive(ARCHIVE);
        cluster.world.runFor(30_000);
    }
}
