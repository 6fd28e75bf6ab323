# A tenant waited for ever for a shard that no longer existed

- **Found by** a model testing the operator's tools.
- **It showed** as 503s with no problem listed, after the directory had lost a shard (`control-loss-strands-tenant`).
- **Cause:** only an answer from the shard could set the tenant aside.
- **Fix:** a shard that still runs is listed again. If it stays unlisted for 15 s, the home sets the tenant aside, and `recover` works.
- **Test:** `AcceptedLossTest.aTenantWithASliceOnAShardThatIsGoneIsSetAside`.
