# A write key could stop its own revocation

- **Found by** a model testing the guards.
- **It showed** as 429 for the cluster's admin key, and the tenant's unlinks, while a dozen request heads announced large bodies.
- **Cause:** all keys shared their tenant's one account.
- **Fix:** the budget knows each holder's `Rank`. A stronger key gets a quarter of what is free whatever the tenant's weaker keys hold, and each rank leaves a part of the node to those above. A whole account for each rank was rejected, since one tenant could then take seven eighths. Queues go by rank too, and a write key's body never counts as urgent.
- **Cost:** a tenant's write keys get at most 7/16 of the room, where they had half.
- **Test:** `RoomTest.aWriteKeyThatFillsItsTenantsShareKeepsOutNoStrongerKey`, `MemoryBudgetTest`.
