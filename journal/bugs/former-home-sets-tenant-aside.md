# A former home set a sound tenant aside

- **Found by** a model reading the fixes of restores, and shown with seeded tests.
- **It showed** as `tenant_set_aside` after a home had moved twice, and the shard in the middle was lost, or came back late after a restore.
- **Cause:** a former home checks that its successor has had the home. If not, the successor took the home for lost, without looking elsewhere.
- **Fix:** it first asks the shards that the directory names, and their successors, and does nothing if one has the home in office.
- **Cost:** a lost home is reported only once those shards answer.
- **Tests:** in `GrownClusterLossTest`, `aLateFormerHomeLeavesARestoredTenantAlone` and `aTenantOutlivesAShardThatItsHomeHasOnlyPassedThrough`.
