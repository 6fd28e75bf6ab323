package io.idgraph.cluster.state;

import io.idgraph.cluster.transfer.Fragments;
import io.idgraph.cluster.transfer.Snapshots;
import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The home of a tenant that has stopped, in the form in which a stand-in can take it over: the write sets that its
 * slices are still owed, and then a moving home. All epochs are raised as those of a {@link CopiedSlice} are.
 */
public record CopiedTenant(HomeReplica home) {
    public static final int MOVE = 1;

    public record Owed(long epoch, Fragments.Source parts) {}

    /** Those whose records are needed. One that is losing its last range must still be told so. */
    public SortedSet<Integer> shards() {
        var shards = new TreeSet<>(home.view().placement().shards());
        home.recent()
                .outboxes()
                .forEach(outbox -> shards.addAll(outbox.writeSets().keySet()));
        return shards;
    }

    /** The epoch of the shard's copy when it lacks nothing. */
    public long finalEpochOf(int shard) {
        return CopiedSlice.raised(shards().contains(shard) ? home.view().epochOf(shard) : 0);
    }

    /** The next write set for a complete copy at this epoch, if the home has it. */
    public @Nullable Owed nextOwedTo(int shard, long copiedEpoch) {
        for (Outbox outbox : home.recent().outboxes()) {
            long epoch = CopiedSlice.raised(outbox.epoch());
            if (epoch > copiedEpoch && outbox.writeSets().containsKey(shard)) {
                WriteSet owed = WriteSet.read(new ByteReader(outbox.writeSet(shard)));
                if (owed.epochRequired() != WriteSet.UNSTATED && CopiedSlice.raised(owed.afterEpoch()) != copiedEpoch) {
                    break;
                }
                long after =
                        owed.afterEpoch() == WriteSet.UNSTATED ? copiedEpoch : CopiedSlice.raised(owed.afterEpoch());
                byte[] raised = new WriteSet(
                                owed.position(), owed.losesRange(), owed.startsSlice(), after, owed.mutations())
                        .encode();
                var only = new Outbox(epoch, new TreeMap<>(Map.of(shard, raised)), outbox.overflows());
                return new Owed(epoch, only.partsFor(shard));
            }
        }
        return null;
    }

    /** The log and changes stay behind, so a reader of earlier positions is sent to an export. */
    public Snapshot homeOn(int target) {
        View view = home.view();
        var epochs = new TreeMap<>(Map.of(target, finalEpochOf(target)));
        shards().forEach(shard -> epochs.put(shard, finalEpochOf(shard)));
        var copy = new HomeReplica(target, home.rules(), home.receipts());
        copy.chain().restore(new ByteWriter().add(home.chain()::writeTo).reader());
        copy.beginAsCopy(new View(
                view.position(),
                CopiedSlice.raised(view.epoch()),
                CopiedSlice.raised(view.placedEpoch()),
                view.placement(),
                epochs));
        return Snapshots.concat(List.of(copy.snapshot(), Snapshots.onClose(home.hold())));
    }
}
