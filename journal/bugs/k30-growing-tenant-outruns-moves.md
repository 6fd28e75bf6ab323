# A fast-growing tenant outran the moves off its shard

- **Found by** the promise check, whose step "homes have moved" failed in three releases. Twice its workload was eased.
- **Cause.** A full shard shed one tenant in a round, and only down to 90%. Faults cost rounds, and then the growing tenant was spread,
  after which nothing was crowded. Whether both small tenants had left by then was luck.
- **Fix.** A full shard sheds up to four at once, until it is half full.
- **The check** has its first pace again. It adds its nodes one step earlier than it did, before the
  checkpoints are forced: with lookup tables, that ballast fills five nodes of 128 MiB, which rightly refuse it and list `no_room`.
  Its two small tenants still start 1.2 MB heavier, so that they are worth moving.
- **Test.** `RoomTest.aFullShardShedsSeveralTenantsAtOnce`, and the check's `rebalancing`.
