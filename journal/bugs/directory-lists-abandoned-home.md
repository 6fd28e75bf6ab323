# The directory preferred a tenant's abandoned home

**Found by** a model testing the operator's tools. After a restore a tenant had two homes, and the planner took the leap of its
positions for load.

**Cause.** The home with more moves won, though the count goes back with a shard. A restored directory forgot moves. A rate was
any rise of the position.

**Fix.** Of two homes the one with the later position is listed, once the listed one has reported. Copies hand back lost moves
before shards reopen. A rise of over a million a second is no load.

**Test.** `ControlLossTest.ofTwoHomesTheOneWithTheLaterPositionIsListed` and `aLostMoveOfAHomeIsRecalledBeforeAnyShardSaysSo`,
`LoadsTest`.
