package io.idgraph.control.node;

import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.platform.PeerScreen;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Keeps out a member that the cluster has forgotten without knowing it. Unmarked snapshots look like a power loss, so
 * their groups go on in the same generation, and the replicas of a node that they predate would run beside them. After a
 * reopening such a node may come in, since its replicas then give way.
 */
public record LostHistoryScreen(String self, CatalogCopy copy) implements PeerScreen {
    @Override
    public void describeSelf(ByteWriter out) {
        Catalog catalog = copy.catalog();
        out.bool(catalog.node(self) != null && !catalog.isRetired(self))
                .varint(catalog.generationOf(ShardEntry.CONTROL_GROUP))
                .varint(catalog.lossSeconds());
    }

    /** A copy that is merely behind cannot have a later loss than the peer's and yet lack the peer's joining. */
    @Override
    public @Nullable String objectionTo(String peer, ByteReader description) {
        Catalog catalog = copy.catalog();
        ShardEntry control = catalog.group(ShardEntry.CONTROL_GROUP);
        if (control == null || !control.open()) {
            return null; // The generation is not recorded yet.
        }
        boolean isForgotten = description.bool()
                && description.varint() == control.generation()
                && description.varint() < catalog.lossSeconds()
                && catalog.node(peer) == null
                && copy.lost().stream()
                        .noneMatch(change -> change instanceof Change.NodeJoined joined
                                && joined.info().id().equals(peer));
        return isForgotten
                ? "the cluster has gone on from snapshots that are older than " + peer
                        + ", whose data belongs to the part that was lost. Start it on an empty directory"
                : null;
    }
}
