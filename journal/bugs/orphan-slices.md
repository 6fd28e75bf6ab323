# A tenant met its own forgotten slices

- **Found by** a model testing restores.
- **It showed** when it spread again after a restore had undone its spreading, and was set aside.
- **Cause:** the shard's slice was at an epoch of the lost history.
- **Fix:** the write set that gives a shard its first range replaces what is there. Until then the leftovers keep their memory.
- **Test:** `AcceptedLossTest.slicesThatALossHasOrphanedAreReplacedWhenTheTenantSpreadsAgain`.
