package io.idgraph.node;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.simulated.FileSearch;
import java.util.List;

/** A {@link FileSearch} of a test's cluster. */
record ValueSearch(TestCluster cluster, List<String> identifiers) {
    /** The files that have any, as {@code node/file}. */
    List<String> onNodes() {
        return search().on(cluster.world.machines());
    }

    List<String> inArchive() {
        return search().in(cluster.world.store(LossFixture.ARCHIVE));
    }

    private FileSearch search() {
        return new FileSearch(
                identifiers, identifier -> Identifier.of(identifier).packed());
    }
}
