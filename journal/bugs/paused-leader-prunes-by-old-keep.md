# A paused leader pruned by a `--keep` that had been raised

- **Found by** a model testing restores on S3.
- **It showed** as a snapshot missing from inside the new window.
- **Cause:** it judged by the present time and its old copy of the catalog.
- **Fix:** it confirms the setting with a quorum between judging and deleting.
- **Cost:** one call for each deletion of snapshots and each pass over the log.
- **Test:** `OvertakenBackupWorkTest.aLeaderDoesNotPruneByAKeepThatHasBeenRaised`.
