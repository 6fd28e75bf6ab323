# Tenants too large to move and too small to spread stayed together

- **Found by** a model testing the control plane.
- **How it showed.** Three tenants of a quarter of a node each shared a shard. Three new nodes stayed empty.
- **Cause.** No tenant was moved that would fill over 90% of a shard, and none was spread below 35% of a node.
- **Fix.** That limit gives way when the move relieves a node that is over 60% full. Letting balance give way there too put data beside
  the busiest tenant's home in `FullSizePlanTest`, so it does only from 63%.
- **Also.** Writes could still get 429 for 2 seconds after the move: a node that had room again just stopped reporting its
  shortage, and its last report stood. It sends one more.
- **Test.** `RoomTest.tenantsThatAreTooSmallToSpreadAndLargerThanAShardPart` and `ShortageEndsTest`.
