package io.idgraph.cluster.shard;

/** Follows a replica's life. */
interface ShardListener {
    void started(Shard shard);

    void leadershipChanged(Shard shard, boolean leading);

    void closed(Shard shard);
}
