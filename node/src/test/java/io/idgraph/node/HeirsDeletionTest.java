package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster comes back from a cold backup after its heir has used the archive. */
class HeirsDeletionTest extends LossFixture {
    @Test
    void aTenantThatTheHeirDeletedStaysDeletedButNotOneWhoseCopyItDeleted() {
        var first = new RestoreFixture(cluster);
        List.of("shop", "leaver").forEach(name -> first.tenant(name, 1));
        first.archive();
        ArchiveScenes.add(first, "leaver", "ada");
        List<Drive.Image> backup = backUp();
        cluster.nodeMachines().forEach(Machine::kill);

        RestoreFixture heir = first.elsewhere();
        heir.run(ArchiveScenes.ALL);
        heir.restore(RestoreFixture.one("shop", "copy", 0));
        heir.archive();
        List.of("leaver", "copy").forEach(name -> ArchiveScenes.delete(heir, name));
        heir.store().copyTo(first.store());
        restore(backup);
        awaitCensus();

        assertThat(first.exists("leaver")).isFalse();
        assertThat(first.exists("shop")).isTrue();
    }
}
