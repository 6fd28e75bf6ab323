# A PUT soon after a loss made an empty tenant in place of one that could come back

- **Found by** two models reading their own fixes, and by a model testing restores (`put-orphans-sound-tenant`).
- **It showed** as a `PUT` that succeeded and left an empty tenant with the default policy.
- **Causes:** a former home checked its successor only every 5 seconds. And a tenant that the control group had lost was recalled only once its home had a leader, with its name free until then.
- **Fix:** before a `PUT` makes a home for a tenant that has moved, every shard checks its successor, which sets the tenant aside. Heartbeats name the lost tenants whose homes have no leader, and those names are not given out until 5 seconds after that ends.
- **Cost:** such a `PUT` gets 503 until the shards that it depends on have leaders.
- **Later fix:** a name also stayed free if its home had no leader and was itself lost from the directory. The nodes that hold that shard now name it too.
- **Another:** it stayed free if [a restored node led its home](lost-tenant-waits-for-leader.md).
- **Still open:** the name stays free if no running node knows of the tenant. No fix is possible: the running nodes are in just the state that they would be in had the tenant never been made, where the `PUT` must succeed. They may not even know that the other nodes exist.
- **Tests:** `AcceptedLossTest.aPutRightAfterTheLossOfAMovedHomeMakesNoEmptyTenant`, `ControlLossTest.theNameOfALostTenantWaitsForItsHomeToHaveALeader` and `soDoesTheNameOfOneWhoseHomeIsLostFromTheDirectoryToo`. `soDoesTheNameOfOneThatNoRunningNodeKnows` is expected to fail. `aLostTenantComesBackOnlyIfItsHomeHasIt` demanded a new tenant while the old one's shard was stalled, and accepts that loss first.

**Settled in 0.5.0:** a restore waits for every listed node and takes the newest directory, and no name is resolved or made before the census. Records without a name become `lost-ID`. The test is `RestoredNamesTest.noPutShadowsATenantThatOnlyALateNodeKnows`. See [the census](../census.md).
