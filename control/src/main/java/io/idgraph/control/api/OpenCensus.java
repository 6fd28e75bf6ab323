package io.idgraph.control.api;

import java.util.List;

/**
 * A census that has not ended.
 *
 * @param number rises whenever reports gathered so far may no longer hold
 * @param coversAll whether the control group has gone back too, so that every tenant and key waits
 * @param shards those that have gone back, whether or not the directory lists them
 */
public record OpenCensus(int number, boolean coversAll, List<Integer> shards) {
    public boolean covers(int shard) {
        return coversAll || shards.contains(shard);
    }
}
