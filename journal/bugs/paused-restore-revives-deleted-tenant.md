# A paused restore brought back a deleted tenant

- **Found by** a model testing restores on S3.
- **It showed** when a restore's node slept while the tenant was restored through another, and deleted.
- **Cause:** deletions were checked only at the start.
- **Fix:** a restore fails if its name has been deleted since. It checks once it has its stand-in, which any later restore of the name would end.
- **Cost:** none.
- **Test:** `OvertakenBackupWorkTest.aRestoreDoesNotBringBackWhatWasDeletedSinceItBegan`.
