# A large erasure failed a restore into several partitions

- **Found by** a model reading the limits in [the design of erasure](../erasure.md).
- **It showed** when a whole tenant had erased a kiosk with over 28 MB of held pairs. Only `--partitions 1` could replay that.
- **Cause:** no epoch holds that much. A live tenant logs entries that make way, but a replay must keep its positions.
- **Fix:** the replay moves the stand-in's records to its home, runs the event there, and spreads them again.
- **Rejected:** building the tenant again on one shard needs a second stand-in, and room there for all later events too.
- **Cost:** two moves of the tenant for each such erasure, and room for it on one shard, as the source had then. A snapshot with a lookup table cannot become whole, but its tenant was spread and logged no such event.
- **Test:** `CrowdedErasureTest.aWholeTenantsLargeErasureIsReplayedIntoSeveralPartitions`.
