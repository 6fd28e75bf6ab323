# A stray file made a bare mount point pass for the archive

- **Found by** a developer reading the fix for `backup set` on an unmounted directory.
- **It showed** when the mount point held a file. `backup set` claimed a new folder beside it.
- **Cause:** only an empty listing counted as bare.
- **Fix:** a directory is bare unless it has a folder of a cluster or of eras.
- **Cost:** none.
- **Test:** `BackupScheduleTest.strayFilesDoNotMakeABareMountPointTheArchive`.
