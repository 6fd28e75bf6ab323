# A drill's revocations counted once production's first folder was deleted

- **Found by** a model reading the code for a check under load.
- **It showed** as a valid key missing after a restore.
- **Cause:** only that folder said that the other was a drill.
- **Fix:** from level 2 each folder copies those notes.
- **Cost:** one reading of the registers for each leader.
- **Test:** `SharedArchiveTest.theyDoSoWhenProductionsFirstFolderIsDeleted`.
