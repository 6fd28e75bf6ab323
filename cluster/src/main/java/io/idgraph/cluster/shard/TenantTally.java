package io.idgraph.cluster.shard;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/** What a shard's tenants report as they work, so that nobody has to look at thousands of idle ones. */
public final class TenantTally {
    final TenantSizes sizesOnNode;
    final IntList changed = new IntArrayList();
    long bytes;
    long heapBytes;

    /** Of the write sets that homes keep. */
    long epochBytes;

    /** Of the commands that wait to run. */
    long backlogBytes;

    TenantTally(TenantSizes sizesOnNode) {
        this.sizesOnNode = sizesOnNode;
    }

    /** A tenant is listed again only after its {@link TenantReplica#takeNews news} have been taken. */
    public int[] takeChanged() {
        int[] ids = changed.toIntArray();
        changed.clear();
        return ids;
    }
}
