package io.idgraph.cluster.shard;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/** The tenants that a shard has dropped. Their numbers stay for ever, so that no late command brings one back. */
final class DroppedTenants {
    private final IntSortedSet ids = new IntAVLTreeSet();
    private final List<TenantReplica> unfreed = new ArrayList<>();
    private int openSnapshots;

    boolean contains(int tenantId) {
        return ids.contains(tenantId);
    }

    void forEach(IntConsumer taker) {
        ids.forEach(taker);
    }

    int count() {
        return ids.size();
    }

    void add(int tenantId) {
        ids.add(tenantId);
    }

    /** Its memory is kept for as long as a snapshot may be reading it. */
    void free(TenantReplica tenant) {
        tenant.stopForDrop();
        unfreed.add(tenant);
        freeUnlessRead();
    }

    void snapshotOpened() {
        openSnapshots++;
    }

    void snapshotClosed() {
        openSnapshots--;
        freeUnlessRead();
    }

    void writeTo(ByteWriter out) {
        out.list(ids, (id, item) -> item.varint(id));
    }

    void restore(ByteReader in) {
        ids.addAll(in.list(ByteReader::smallVarint));
    }

    private void freeUnlessRead() {
        if (openSnapshots == 0) {
            unfreed.forEach(TenantReplica::close);
            unfreed.clear();
        }
    }
}
