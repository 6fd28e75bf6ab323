# A paused restore brought back a deleted tenant

- **Found by** a model testing restores on S3.
- **It showed** when a restore's node slept while the tenant was restored through another, and deleted.
- **Cause:** deletions were checked only at the start.
- **Fix:** a restore fails if its name has been deleted since. It checks just before it opens. A first version counted from its first fresh catalog, and so missed a restore that was cut off at its start, as a model's check under load showed.
- **Cost:** none.
- **Test:** `OvertakenBackupWorkTest.aRestoreDoesNotBringBackWhatWasDeletedSinceItBegan`.
