package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Levels;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Before the fourth level, the archive's objects do not say whether clones wrote them. */
class OlderClonesTest extends ClonesFixture {
    OlderClonesTest() {
        super(new Levels(Levels.THIRD, Levels.THIRD));
    }

    @Test
    void aRestoreFromTheirFolderNeedsConsent() {
        runClones(
                List.of("/registers/", "/log/"),
                () -> clones.write("n0", original, TestCluster.link(1, "login:trial")));
        cluster.world.runFor(30_000);
        RestoreFixture heir = archive.elsewhere();

        assertThat(heir.failureOf(ArchiveScenes.ALL)).contains("clones", "--yes");
        assertThat(heir.run(ArchiveScenes.withYes(ArchiveScenes.ALL))
                        .results()
                        .getFirst()
                        .losses())
                .anyMatch(loss -> loss.contains("may be theirs"));
    }
}
