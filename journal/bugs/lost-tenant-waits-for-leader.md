# A lost tenant stayed unknown if a restored node led its shard

- **Found by** a model writing a test for two testers' report that a shard made since a backup stays listed as `stalled_shard` after the restore.
- **That report is no bug.** Such a shard has lost two of its three replicas, and its last copy may hold tenants. It waits for `accept-loss` like any other, while the restored tenants are served. The manual said that a late node drops its data, and now excepts this.
- **It showed** after that `accept-loss`: the shard served again, but its tenant stayed unknown, so a `PUT` would have made an empty one.
- **Cause:** only a home's leader recalled a tenant, and the leader was a restored node that had never heard of it.
- **Fix:** any replica that is at most 5 seconds behind does.
- **Cost:** none.
- **Test:** `GrownClusterLossTest.aShardThatARestoreLeavesWithOneCopyWaitsAndThenBringsBackItsTenants`.
