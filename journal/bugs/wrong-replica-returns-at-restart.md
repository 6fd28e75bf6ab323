# A replica that was found wrong was wrong again after a restart

- **Found by** the developers, who listed it among the limits.
- **It showed** in a seeded test: a replica that restarted before its new copy came answered from its old checkpoint.
- **Cause:** it gave the checkpoint up only in memory.
- **Fix:** it deletes the file at once. A start then replays the whole log, or waits for a copy.
- **Cost:** one sync of the directory.
- **Test:** `CheckpointTest.aReplicaThatWasFoundWrongDoesNotLoadItsCheckpointAtTheNextStart`.
