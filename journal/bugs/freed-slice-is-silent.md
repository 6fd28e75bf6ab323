# A restored tenant whose slices had been freed was never set aside

- **Found by** a model testing restores.
- **It showed** as `unavailable` for ever, with no problem listed.
- **Cause:** the tenant had been recovered since the backup, so a shard that was not restored had freed its slice. That shard answered the home's check with an error, which the home took for no answer.
- **Fix:** it answers that it disagrees, so the home is set aside and `tenant recover` works.
- **Cost:** none.
- **Test:** `LateSuccessorTest.aRestoredTenantWhoseSliceWasFreedIsSetAside`.
