# `backup status` showed no snapshots just after an election

- **Found by** a review of backups.
- **It showed** as dashes for every tenant.
- **Cause:** a new leader answered before it had listed the archive.
- **Fix:** it waits for up to 2 seconds, and then says which tenants it has yet to list.
- **Cost:** that wait.
- **Test:** `OvertakenBackupWorkTest.aNewLeaderShowsTheSnapshotsAtOnce`.
