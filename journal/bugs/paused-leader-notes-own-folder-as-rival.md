# A paused leader took its cluster's next folder for a drill's

- **Found by** a model testing restores on S3.
- **It showed** when the control leader slept through `backup off` and `backup set`. Later restores ignored the new folder, and served a deleted tenant and an erased person.
- **Cause:** on waking it noted every later folder as a rival, before it heard that it had been deposed.
- **Fix:** between the listing and the note it asks a quorum whether its folder is still in use. So it does before deleting an heir's mark.
- **Cost:** one call for each rival.
- **Test:** `OvertakenBackupWorkTest.aLeaderDoesNotTakeItsClustersNextFolderForARival`.
