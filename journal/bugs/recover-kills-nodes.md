# Recovering a spread tenant ran a shard out of heap

- **Found by** a model testing restores.
- **It showed** as three nodes that died, and again at each start.
- **Cause:** the log is replayed into one shard, with no check of room.
- **Fix:** the replay stops with 409 when that shard is full.
- **Later fix:** a spread tenant that the shard has no room for is [copied slice by slice](old-tenant-cannot-be-recovered.md) if its slices agree, at the cost of its `log` and `changes`.
- **Still open, with no fix built:** the nodes hold the tenant twice. Freeing the old records first would destroy the only other copy, which a corrected release may also change under the recovery. And a tenant whose shards disagree must fit one shard: a spread stand-in would have to run old editions of the rules in epochs, and to resume in the middle of a batch.
- **Test:** `MemorySharesTest.aReplayStopsWhenItsShardIsFull`, `aSpreadTenantThatNoShardCouldHoldIsRecoveredOnItsShards`, and `aTenantThatFitsItsNodesCanBeRecovered`, which is expected to fail.

**Settled in 0.5.0.** A log is [replayed in epochs](../exact-prefix.md) on as many shards as the tenant needs, and `--free-first` frees the old records once the archive is seen to have all of it. `aTenantThatFitsItsNodesCanBeRecovered` passes that way. Without an archive the old records are the only copy, so the nodes still need room for two.
