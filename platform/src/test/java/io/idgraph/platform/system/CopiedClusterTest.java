package io.idgraph.platform.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Clusters that have the same credentials and node IDs, and must not take each other's nodes in. */
class CopiedClusterTest {
    private static final List<String> NODES = List.of("a", "b", "c");

    @TempDir
    Path directory;

    @Test
    @ExpectedToFail(value = "a backup carries its source's ID", withExceptions = AssertionError.class)
    void aRestoredBackupIsNotItsSource() throws IOException {
        for (String node : NODES) {
            ClusterMembership.format(data("source", node));
        }
        ClusterId source = start("source", OptionalLong.empty());
        for (String node : NODES) {
            Files.copy(
                    data("source", node).resolve(ClusterFile.NAME),
                    data("copy", node).resolve(ClusterFile.NAME));
        }

        assertThat(start("copy", OptionalLong.empty()).agreesWith(source)).isFalse();
    }

    @Test
    @ExpectedToFail(value = "an old cluster's mark comes from its first tenant", withExceptions = AssertionError.class)
    void anUpgradedClusterWithoutTenantsIsNotEveryOther() throws IOException {
        ClusterId empty = start("empty", OptionalLong.of(ClusterId.NO_MARK));

        assertThat(empty.agreesWith(start("other", OptionalLong.of(1)))).isFalse();
    }

    /** Returns the ID that the nodes have once they have all met. */
    private ClusterId start(String cluster, OptionalLong upgradeMark) throws IOException {
        List<ClusterMembership> members = new ArrayList<>();
        for (String node : NODES) {
            members.add(ClusterMembership.open(data(cluster, node), node, Set.copyOf(NODES), upgradeMark));
        }
        members.forEach(member -> members.forEach(peer -> member.meet(peer.node(), peer.cluster(), 0)));
        return members.getFirst().cluster();
    }

    private Path data(String cluster, String node) throws IOException {
        return Files.createDirectories(directory.resolve(cluster).resolve(node));
    }
}
