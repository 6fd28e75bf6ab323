# Idle spread tenants filled the heap

- **Found by** a model testing spread tenants.
- **It showed** as nodes that died with a few hundred of them, and again at each start.
- **Cause:** a home kept its last write sets until the next epoch, uncounted.
- **Fix:** they count, and after two idle seconds a logged command frees them, unless they are under 16 KiB.
- **Cost:** a slice that goes back past such an epoch sets its tenant aside, where it was healed.
- **Test:** `MemorySharesTest.aSpreadTenantsLastEpochCountsUntilItIsIdleAndIsThenFreed`.
