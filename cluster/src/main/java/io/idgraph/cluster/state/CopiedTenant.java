package io.idgraph.cluster.state;

import io.idgraph.cluster.transfer.Snapshots;
import io.idgraph.graph.epoch.EpochResponder;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.table.Keys;
import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A whole tenant that has stopped, in the form in which another shard can take it under a new ID: write sets for its
 * records, and then a moving home. Each write set's epoch is the point at which its range of hashes ends, so the slice
 * that takes them knows how far the copy has got, and takes no range twice.
 */
public record CopiedTenant(HomeReplica home, SliceReplica slice) {
    public static final long LAST_EPOCH = Keys.POINTS;
    public static final int MOVE = 1;

    public record Range(long epoch, byte[] writeSet) {}

    public Range rangeAfter(long epoch, int bytesMax) {
        var records = new ByteWriter();
        long end = EpochResponder.copyPoints(slice.records(), epoch, Keys.POINTS, bytesMax, records);
        return new Range(end, new WriteSet(home.rules().position(), false, false, epoch, records.reader()).encode());
    }

    /** The log and changes stay behind, so a reader of earlier positions is sent to an export. */
    public Snapshot homeOn(int shard) {
        long position = home.rules().position();
        var copy = new HomeReplica(shard, home.rules(), home.receipts());
        copy.beginAsCopy(
                new View(position, LAST_EPOCH, 0, Placement.single(shard), new TreeMap<>(Map.of(shard, LAST_EPOCH))));
        return Snapshots.concat(List.of(copy.snapshot(), Snapshots.onClose(home.hold())));
    }
}
