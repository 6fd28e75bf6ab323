package io.idgraph.control.node;

import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.platform.Loop;
import io.idgraph.platform.PeerScreen;
import io.idgraph.replication.Counters;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Keeps out a member that the cluster has forgotten, if its replicas would not give way. Unmarked snapshots look like a
 * power loss, so their groups go on in the same generation, and the replicas of a node that they predate would run beside
 * them. After a reopening any node may come in, unless its history is a rival one that wrong clocks have dated later.
 */
public record LostHistoryScreen(Loop loop, String self, CatalogCopy copy, Heartbeats heartbeats) implements PeerScreen {
    @Override
    public void describeSelf(ByteWriter out) {
        Catalog catalog = copy.catalog();
        out.varint(catalog.node(self) == null || catalog.isRetired(self) ? 0 : catalog.version())
                .varint(catalog.generationOf(ShardEntry.CONTROL_GROUP))
                .varint(catalog.lossSeconds())
                .varint(catalog.groups().stream()
                        .mapToLong(ShardEntry::generation)
                        .reduce(0, Math::max))
                .bool(heartbeats.wasEverAnswered())
                .list(catalog.earlierGenerations(), (generation, item) -> item.varint(generation));
    }

    @Override
    public @Nullable Objection objectionTo(String peer, ByteReader description) {
        Catalog catalog = copy.catalog();
        ShardEntry control = catalog.group(ShardEntry.CONTROL_GROUP);
        if (control == null || !control.open()) {
            return null; // The generation is not recorded yet.
        }
        long memberAtVersion = description.varint();
        boolean isForgotten = memberAtVersion > 0 && !isKnown(peer, memberAtVersion);
        long controlGeneration = description.varint();
        long lossSeconds = description.varint();
        long latestGeneration = description.varint();
        boolean hasServed = description.bool();
        boolean descendsFromOurs = description.list(ByteReader::varint).contains(control.generation());
        // A copy that is merely behind cannot have a later loss than the peer's and yet lack the peer's joining.
        if (isForgotten && controlGeneration == control.generation() && lossSeconds < catalog.lossSeconds()) {
            return new Objection(
                    "the cluster has gone on from snapshots that are older than " + peer
                            + ", whose data belongs to the part that was lost. Start it on an empty directory."
                            + " If the snapshots are not wanted, keep its data and empty those instead",
                    true);
        }
        if (controlGeneration == control.generation() || control.generation() == 0 || descendsFromOurs || hasServed) {
            return null;
        }
        // A member's copy that is merely behind may have a shard that was reopened under a fast clock.
        long rival = isForgotten ? latestGeneration : controlGeneration;
        return rival > control.generation() && isMisdated(rival, control) ? objectionToRival(peer) : null;
    }

    /** Whether a history that is dated later than ours lies in the future, or ours has begun since this node started. */
    private boolean isMisdated(long rival, ShardEntry control) {
        return rival > Counters.secondsSince2025(loop.wallMillis())
                || control.generation() != copy.controlGenerationAtStart();
    }

    /** Only the clocks order two restores, so the one that has a control leader first is taken to be the wanted one. */
    private Objection objectionToRival(String peer) {
        return heartbeats.isAnswered()
                ? new Objection(
                        "the cluster was restored without " + peer
                                + ", whose data would replace the restored data, since the clocks have dated it later."
                                + " Start it on an empty directory",
                        true)
                : new Objection(
                        "%s and %s have data of different restores, and wait for either's control group. If that does not end, stop the nodes whose data is not wanted, and start them on empty directories"
                                .formatted(self, peer),
                        false);
    }

    /** An ID that was decommissioned may have joined again in the part that was lost. */
    private boolean isKnown(String peer, long memberAtVersion) {
        Catalog catalog = copy.catalog();
        boolean hasJoinedAgain = catalog.isRetired(peer) && memberAtVersion > catalog.retiredAt(peer);
        return (catalog.node(peer) != null && !hasJoinedAgain)
                || copy.lost().stream()
                        .anyMatch(change -> change instanceof Change.NodeJoined joined
                                && joined.info().id().equals(peer));
    }
}
