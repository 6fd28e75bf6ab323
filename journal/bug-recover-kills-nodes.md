# Recovering a spread tenant ran a shard out of heap

- **Found by** a model testing restores.
- **It showed** as three nodes that died, and again at each start.
- **Cause:** the log is replayed into one shard, with no check of room.
- **Fix:** the replay stops with 409 when that shard is full.
- **Still open, with no fix built:** the tenant must fit one shard, beside what that shard holds of the old one. Freeing the old records first would destroy the only other copy before the log is known to be whole. A spread stand-in would have to run old editions of the rules in epochs, and to resume in the middle of a batch.
- **Test:** `MemorySharesTest.aReplayStopsWhenItsShardIsFull`, and `aTenantThatFitsItsNodesCanBeRecovered`, which is expected to fail.
