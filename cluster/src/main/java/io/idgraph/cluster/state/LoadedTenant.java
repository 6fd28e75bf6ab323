package io.idgraph.cluster.state;

import io.idgraph.cluster.write.request.Receipts;
import io.idgraph.cluster.write.request.RecentResults;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.wire.ByteReader;
import java.util.Objects;

/** A tenant from a snapshot, in the form in which a stand-in takes it: write sets for its slices, and then a moving home. */
public record LoadedTenant(View view, byte[] continuity) {
    public static final int MOVE = 1;

    /** A tenant on one shard is whole only without one. */
    public static boolean keepsLookupTable(Placement placement) {
        return placement.shards().size() > 1;
    }

    /** Each follows the epoch before it, so a slice that has gone back takes no more. */
    public static byte[] writeSet(long epoch, long position, ByteReader records) {
        return new WriteSet(position, false, false, epoch - 1, records).encode();
    }

    /** The home's first chunk. Those of {@link HomeReplica#snapshotOfRules} follow it. */
    public byte[] ledgerOn(int shard) {
        var home = new HomeReplica(shard, new Home(new Keys(0), new Memory()), new Receipts(new RecentResults()));
        home.readContinuity(new ByteReader(continuity));
        home.beginAsCopy(view);
        Snapshot chunks = home.snapshot();
        byte[] ledger = Objects.requireNonNull(chunks.next());
        chunks.close();
        home.release();
        return ledger;
    }
}
