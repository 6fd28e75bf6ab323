# An idle tenant depended on a shard that it had left

- **Found by** `GrownClusterLossTest`, while other fixes had shifted its timing so that the home moved before the records.
- **How it showed.** A tenant had moved whole to another shard. Its old shard went back, and the census set it aside.
- **Cause.** An idle home keeps its last small write sets. One of them had emptied the old shard, which so counted as a
  slice that must agree with the home.
- **Fix.** An idle home forgets its delivered write sets if any is for a shard outside its placement.
- **Cost.** Those no longer heal a slice that goes back to just before the move's end.
- **Test.** `GrownClusterLossTest.anIdleTenantDoesNotDependOnAShardThatItHasLeft`.
