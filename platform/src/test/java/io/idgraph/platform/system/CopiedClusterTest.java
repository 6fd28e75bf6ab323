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
    @ExpectedToFail(value = "it looks like a node that was restored alone", withExceptions = AssertionError.class)
    void aRestoredBackupThatMeetsItsSourceFirstKeepsItOut() throws IOException {
        foundAndCopy();

        assertThat(open("copy", "a", OptionalLong.empty()).lineage().hasLeftBehind(helloOf("source", "b")))
                .isTrue();
    }

    @Test
    @ExpectedToFail(value = "two moved nodes look like a restored cluster", withExceptions = AssertionError.class)
    void aNodeMayGoBackToASnapshotFromBeforeItAndAPeerWereMoved() throws IOException {
        foundAndCopy();
        ClusterMembership movedSecond = open("copy", "a", OptionalLong.empty());
        movedSecond.connected(helloOf("copy", "b"));
        movedSecond.connected(helloOf("source", "c"));

        assertThat(movedSecond.lineage().hasLeftBehind(helloOf("source", "b"))).isFalse();
    }

    @Test
    @ExpectedToFail(value = "an old cluster's mark comes from its first tenant", withExceptions = AssertionError.class)
    void anUpgradedClusterWithoutTenantsIsNotEveryOther() throws IOException {
        ClusterId empty = start("empty", OptionalLong.of(ClusterId.NO_MARK));

        assertThat(empty.agreesWith(start("other", OptionalLong.of(1)))).isFalse();
    }

    private void foundAndCopy() throws IOException {
        for (String node : NODES) {
            ClusterMembership.format(data("source", node));
        }
        start("source", OptionalLong.empty());
        for (String node : NODES) {
            Files.copy(
                    data("source", node).resolve(ClusterFile.NAME),
                    data("copy", node).resolve(ClusterFile.NAME));
        }
    }

    private Hello helloOf(String cluster, String node) throws IOException {
        ClusterMembership member = open(cluster, node, OptionalLong.empty());
        return new Hello(node, node + ":1", member.cluster(), member.lineage().origin(), 1, 0, false, null);
    }

    /** Returns the ID that the nodes have once they have all met. */
    private ClusterId start(String cluster, OptionalLong upgradeMark) throws IOException {
        List<ClusterMembership> members = new ArrayList<>();
        for (String node : NODES) {
            members.add(open(cluster, node, upgradeMark));
        }
        members.forEach(member -> members.forEach(peer -> member.meet(peer.node(), peer.cluster(), 0)));
        return members.getFirst().cluster();
    }

    private ClusterMembership open(String cluster, String node, OptionalLong upgradeMark) throws IOException {
        return ClusterMembership.open(data(cluster, node), node, Set.copyOf(NODES), upgradeMark);
    }

    private Path data(String cluster, String node) throws IOException {
        return Files.createDirectories(directory.resolve(cluster).resolve(node));
    }
}
