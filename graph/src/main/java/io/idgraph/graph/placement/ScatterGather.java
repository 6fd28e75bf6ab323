package io.idgraph.graph.placement;

import java.util.SortedMap;

/** A question that takes a few rounds of messages to a tenant's slices. The caller does the sending. */
public interface ScatterGather<R> {
    /** The next questions by shard, or none when the result is ready. All must be answered before the next call. */
    SortedMap<Integer, byte[]> nextRound();

    /** Takes a shard's reply, with the tenant's position after the last epoch that its slice had applied. */
    void answer(int shard, long slicePosition, byte[] reply);

    R result();
}
