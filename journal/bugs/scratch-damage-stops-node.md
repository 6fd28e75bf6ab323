# Damage in `scratch-history` ended the node

- **Found by** a model testing disks.
- **It showed** at the next read of the log.
- **Cause:** a restart was the only way to rebuild the file.
- **Fix:** the replica reloads its shard, the call goes to another node, and the bad slots are not used again.
- **Test:** `HistoryTest.damageInTheScratchFileIsReportedAndNeverServedOrSaved`.
