# A start believed a checkpoint that was known to be damaged, or was to be deleted

- **Found by** a model reading the checks for damage. Both were shown in the simulated cluster only, and neither lost a write there.
- **It showed** in two ways. A damaged checkpoint was not written again while the log still began at its first entry, so the next start counted on it. And a replica that had left, or given up its log, got the log back if a kill came before its checkpoint was deleted.
- **Causes:** a checkpoint was due only if the log needed one. And a start dropped only the checkpoints of groups that it had no record of.
- **Fix:** damage makes a checkpoint due. A start with a sound log drops the checkpoint of any group that has no log on record.
- **Not a bug:** the late delete cannot take the checkpoint of a replica that has rejoined. That gets its log from a fetched checkpoint, whose file is created in the same queue, after the delete.
- **Cost:** a fetch is repeated if a kill comes between its file and its record.
- **Tests:** `CheckpointTest.oneThatIsDamagedWhileTheLogIsStillWholeIsWrittenAgainToo` and `oneThatAKillKeptFromBeingDeletedBringsNoLogBack`.
