package io.idgraph.platform.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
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
    @ExpectedToFail(value = "it looks like a node that outlived a restore", withExceptions = AssertionError.class)
    void restoredCopiesKeepOutANodeThatTheirSourceHasGainedSince() throws IOException {
        foundAndCopy();
        ClusterMembership gained = open("source", "d", OptionalLong.empty());
        for (String peer : NODES) {
            gained.meet(peer, helloOf("source", peer).cluster(), true, 0);
            gained.connected(helloOf("source", peer));
        }
        gained.saveAtStop();
        ClusterMembership restored = open("copy", "a", OptionalLong.empty());
        restored.connected(helloOf("copy", "b"));
        restored.connected(helloOf("copy", "c"));

        assertThat(restored.lineage().hasLeftBehind(helloOf("source", "d"))
                        || gained.lineage().hasLeftBehind(helloOf("copy", "a"))
                        || !restored.cluster().agreesWith(gained.cluster()))
                .as("either turns the other away")
                .isTrue();
    }

    @Test
    void aNodeMayGoBackToASnapshotFromBeforeItAndAPeerWereMoved() throws IOException {
        foundAndCopy();
        open("source", "a", OptionalLong.empty()).connected(helloOf("copy", "b"));
        ClusterMembership movedSecond = move("a", "source", "moved");
        movedSecond.connected(helloOf("copy", "b"));
        movedSecond.connected(helloOf("source", "c"));

        assertThat(movedSecond.lineage().hasLeftBehind(helloOf("source", "b"))).isFalse();
    }

    @Test
    void soItMayIfTheyWereMovedAtOnce() throws IOException {
        foundAndCopy();

        assertSnapshotIsLetInAfterTwoMoved();
    }

    @Test
    @ExpectedToFail(
            value = "a node saves whom it has met only when it is stopped",
            withExceptions = AssertionError.class)
    void evenIfTheyHadOnlyEverBeenKilled() throws IOException {
        foundAndCopy(_ -> {});

        assertSnapshotIsLetInAfterTwoMoved();
    }

    @Test
    void aRestoredClusterStillKeepsOutItsSourceWhenOneOfItsNodesIsMoved() throws IOException {
        foundAndCopy();
        open("copy", "a", OptionalLong.empty()).connected(helloOf("copy", "b"));
        ClusterMembership moved = move("a", "copy", "moved");
        moved.connected(helloOf("copy", "b"));

        assertThat(moved.lineage().hasLeftBehind(helloOf("source", "b"))).isTrue();
    }

    @Test
    void soDoesItWhenTwoAreMovedAtOnce() throws IOException {
        foundAndCopy();
        ClusterMembership restored = open("copy", "a", OptionalLong.empty());
        restored.connected(helloOf("copy", "b"));
        restored.connected(helloOf("copy", "c"));
        move("b", "copy", "moved");

        ClusterMembership moved = move("a", "copy", "moved");
        moved.connected(helloOf("moved", "b"));
        moved.connected(helloOf("copy", "c"));

        assertThat(moved.lineage().hasLeftBehind(helloOf("source", "b"))).isTrue();
        assertThat(moved.lineage().hasLeftBehind(helloOf("copy", "b"))).isFalse();
    }

    @Test
    void soDoesOneThatHasAnEmptyNodeAndANewerOneOfItsSource() throws IOException {
        foundAndCopy();

        ClusterMembership restored = open("copy", "a", OptionalLong.empty());
        restored.connected(helloOf("copy", "b"));
        restored.connected(helloOf("empty", "c"));
        restored.connected(helloOf("source", "d"));

        assertThat(restored.lineage().hasLeftBehind(helloOf("source", "b"))).isTrue();
    }

    @Test
    void soDoesOneWhoseSourceHadMovedNodes() throws IOException {
        foundAndCopy();
        open("source", "a", OptionalLong.empty()).connected(helloOf("copy", "b"));
        move("b", "copy", "restored");
        ClusterMembership restored = move("a", "source", "restored");
        restored.connected(helloOf("restored", "b"));

        assertThat(restored.lineage().hasLeftBehind(helloOf("copy", "b"))).isTrue();
    }

    @Test
    @ExpectedToFail(value = "an old cluster's mark comes from its first tenant", withExceptions = AssertionError.class)
    void anUpgradedClusterWithoutTenantsIsNotEveryOther() throws IOException {
        ClusterId empty = start("empty", OptionalLong.of(ClusterId.NO_MARK));

        assertThat(empty.agreesWith(start("other", OptionalLong.of(1)))).isFalse();
    }

    private void assertSnapshotIsLetInAfterTwoMoved() throws IOException {
        ClusterMembership moved = open("copy", "a", OptionalLong.empty());
        moved.connected(helloOf("copy", "b"));
        moved.connected(helloOf("source", "c"));

        assertThat(moved.lineage().hasLeftBehind(helloOf("source", "b"))).isFalse();
    }

    private void foundAndCopy() throws IOException {
        foundAndCopy(ClusterMembership::saveAtStop);
    }

    private void foundAndCopy(Consumer<ClusterMembership> end) throws IOException {
        for (String node : NODES) {
            ClusterMembership.format(data("source", node));
        }
        start("source", OptionalLong.empty());
        for (String node : NODES) {
            ClusterMembership member = open("source", node, OptionalLong.empty());
            for (String peer : NODES) {
                if (!peer.equals(node)) {
                    member.connected(helloOf("source", peer));
                }
            }
            end.accept(member);
        }
        for (String node : NODES) {
            move(node, "source", "copy");
        }
    }

    private ClusterMembership move(String node, String from, String to) throws IOException {
        Files.copy(data(from, node).resolve(ClusterFile.NAME), data(to, node).resolve(ClusterFile.NAME));
        return open(to, node, OptionalLong.empty());
    }

    private Hello helloOf(String cluster, String node) throws IOException {
        ClusterMembership member = open(cluster, node, OptionalLong.empty());
        return new Hello(node, node + ":1", member.cluster(), member.lineage().origin(), 1, 0, List.of(), false, null);
    }

    /** Returns the ID that the nodes have once they have all met. */
    private ClusterId start(String cluster, OptionalLong upgradeMark) throws IOException {
        List<ClusterMembership> members = new ArrayList<>();
        for (String node : NODES) {
            members.add(open(cluster, node, upgradeMark));
        }
        members.forEach(member -> members.forEach(peer -> member.meet(peer.node(), peer.cluster(), true, 0)));
        return members.getFirst().cluster();
    }

    private ClusterMembership open(String cluster, String node, OptionalLong upgradeMark) throws IOException {
        return ClusterMembership.open(data(cluster, node), node, Set.copyOf(NODES), upgradeMark);
    }

    private Path data(String cluster, String node) throws IOException {
        return Files.createDirectories(directory.resolve(cluster).resolve(node));
    }
}
