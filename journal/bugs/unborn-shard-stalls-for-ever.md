# A shard that never opened was reported as stalled for ever

**Found by** a model testing the control plane, which killed a node just before shards were made on it.

**Cause.** Others were made in their stead, but the living founders kept and reported them.

**Fix.** A shard that the directory has never seen with a leader has no tenant, and is no stall.

**Test.** `AlarmsTest.aShardThatNeverOpenedIsNoStall`.
