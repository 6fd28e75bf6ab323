# A former home with no copy made its tenant unknown

- **Found by** a model testing the fix for [shards with no copy](shard-without-copy-is-silent.md).
- **It showed** as 404 `unknown_tenant` for old `log` and `changes` of a tenant that served, and as a salvage that always failed with 409.
- **Cause:** a home's older history stays with the shard that it left. That shard had started empty, and answered as for a tenant that does not exist.
- **Fix:** a former home that lacks the tenant answers 410, which a salvage passes over and a mirror understands.
- **Cost:** none.
- **Test:** `GrownClusterLossTest.theHistoryOfAFormerHomeWithNoCopyIsGone`.
