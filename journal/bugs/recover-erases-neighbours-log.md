# Recovering one tenant expired another's log

- **Found by** a model testing restores.
- **It showed** when two tenants of one shard were set aside. The second could only be discarded.
- **Cause:** the replay's records count against the shard's limit like any others.
- **Fix:** records of a tenant that is set aside are kept, outside the limit, until it is replaced.
- **Test:** `HistoryTest.aTenantThatAwaitsRecoveryKeepsItsRecordsUntilItIsReplaced`.
