package io.idgraph.control.node;

import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.platform.PeerScreen;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Keeps out a member that the cluster has forgotten, if its replicas would not give way. Unmarked snapshots look like a
 * power loss, so their groups go on in the same generation, and the replicas of a node that they predate would run beside
 * them. After a reopening such a node may come in, unless wrong clocks have given its own history a later generation.
 */
public record LostHistoryScreen(String self, CatalogCopy copy, Heartbeats heartbeats) implements PeerScreen {
    @Override
    public void describeSelf(ByteWriter out) {
        Catalog catalog = copy.catalog();
        out.bool(catalog.node(self) != null && !catalog.isRetired(self))
                .varint(catalog.generationOf(ShardEntry.CONTROL_GROUP))
                .varint(catalog.lossSeconds())
                .varint(catalog.groups().stream()
                        .mapToLong(ShardEntry::generation)
                        .reduce(0, Math::max))
                .bool(heartbeats.wasEverAnswered());
    }

    @Override
    public @Nullable String objectionTo(String peer, ByteReader description) {
        Catalog catalog = copy.catalog();
        ShardEntry control = catalog.group(ShardEntry.CONTROL_GROUP);
        if (control == null || !control.open()) {
            return null; // The generation is not recorded yet.
        }
        if (!description.bool() || isKnown(peer)) {
            return null;
        }
        long controlGeneration = description.varint();
        long lossSeconds = description.varint();
        long latestGeneration = description.varint();
        boolean hasServed = description.bool();
        // A copy that is merely behind cannot have a later loss than the peer's and yet lack the peer's joining.
        if (controlGeneration == control.generation()) {
            return lossSeconds < catalog.lossSeconds()
                    ? "the cluster has gone on from snapshots that are older than " + peer
                            + ", whose data belongs to the part that was lost. Start it on an empty directory"
                    : null;
        }
        // Only a history that serves, against one that does not, can be sure that it is the one which is wanted.
        return control.generation() > 0
                        && latestGeneration > control.generation()
                        && heartbeats.isAnswered()
                        && !hasServed
                ? "the cluster was restored without " + peer
                        + ", whose data would replace the restored data, since the clocks have dated it later."
                        + " Start it on an empty directory"
                : null;
    }

    private boolean isKnown(String peer) {
        return copy.catalog().node(peer) != null
                || copy.lost().stream()
                        .anyMatch(change -> change instanceof Change.NodeJoined joined
                                && joined.info().id().equals(peer));
    }
}
