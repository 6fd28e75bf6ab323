# A purge passed a node that was down

- **Found by** two models, each testing under faults.
- **It showed** on four nodes, of which one stayed down past `--rebuild-after`. `purged_to` passed while its log had the values.
- **Cause:** a wave asked only the shards' present members.
- **Fix:** it then asks every loop that is not decommissioned (`PURGE_NODE`). A loop agrees once it has rewritten its files since its start, and no replica that it has, or has had since, is behind the wave. At level 1 it only has to answer, which leaves a few seconds after its return.
- **Cost:** a dead node holds back `purged_to` until it is decommissioned, even if it never had a replica, since nothing records that. `purge_waiting` names it after an hour. `PurgeTest.aShardThatNeverOpensDoesNotHoldItBack` expected a purge to end beside such a node. It now demands clean files meanwhile, and the end on its return.
- **Test:** `PurgedToTest.itWaitsForANodeWhoseReplicasWereRebuiltUntilThatIsBackOrRemoved`.
