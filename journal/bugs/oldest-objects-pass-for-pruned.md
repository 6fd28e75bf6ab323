# The loss of the oldest snapshot or log object passed for pruning

- **Found by** a review of backups.
- **It showed** as a `verify` that passed, and for a shard's first log object as a restore without a quiet tenant's events.
- **Cause:** nothing said how far pruning had come.
- **Fix:** from level 2 the record of the archive's extent bounds that, one to two hours ahead, and a manifest says whether it had a predecessor. A full archive cannot take a new bound, so its pruner deletes the mark that vouches for it.
- **Rejected:** pruning anyway after a minute of failed writes, which gave false alarms in `BackupWindowTest`. Looking for parts without a manifest, since those are tidied away within the hour.
- **Cost:** pruning waits for one survey after an election.
- **Test:** `ArchiveLimitsTest.aCheckNoticesThatTheOldestSnapshotsAreMissing` and `aRestoreNoticesThatAShardsOldestObjectsAreMissing`.
