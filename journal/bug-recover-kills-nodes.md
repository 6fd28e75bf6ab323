# Recovering a spread tenant ran a shard out of heap

- **Found by** a model testing restores.
- **It showed** as three nodes that died, and again at each start.
- **Cause:** the log is replayed into one shard, with no check of room.
- **Fix:** the replay stops with 409 when that shard is full. A tenant larger than a node still cannot be replayed.
- **Test:** `MemorySharesTest.aReplayStopsWhenItsShardIsFull`, and `aTenantThatFitsItsNodesCanBeRecovered`, which is expected to fail.
