package io.idgraph.node;

import static io.idgraph.node.ArchiveScenes.served;
import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Op;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shard loses two of its nodes between two of its log's objects. */
class StalledArchiveTest {
    private final RestoreFixture source = new RestoreFixture();
    private final TestCluster cluster = source.cluster;

    @ParameterizedTest
    @CsvSource({"true, 1", "false, 1", "true, 3", "false, 3"})
    void theThirdArchivesItsLastSeconds(boolean leaderIsLeft, int partitions) {
        TenantEntry shop = source.tenant("shop", partitions);
        ArchiveScenes.add(source, "shop", "ada", "bob");
        source.archive();
        source.store().refuse(name -> name.contains("/log/") || name.contains("/removals/"));
        cluster.write("n0", shop, link(1, "login:eve"), operator(Op.ERASE, "e", 2, "login:bob"));
        cluster.world.runFor(1_000);
        String leader = cluster.leaderOfHome(shop);
        LossFixture.others(leaderIsLeft ? leader : LossFixture.others(leader).getFirst())
                .forEach(node -> cluster.world.machine(node).kill());
        // Only now does the leader know that it leads no more.
        cluster.world.runFor(5_000);
        source.store().refuse(_ -> false);
        cluster.world.runFor(30_000);

        RestoreFixture heir = source.elsewhere();
        heir.restore(ArchiveScenes.ALL);
        assertThat(served(heir, "shop", "ada", "bob", "eve")).containsExactly("ada", "eve");

        cluster.startStopped();
        ArchiveScenes.add(source, "shop", "later");
        assertThat(ArchiveScenes.verify(source, null)).isEmpty();
    }
}
