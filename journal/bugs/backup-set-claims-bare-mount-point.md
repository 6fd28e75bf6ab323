# `backup set` began a folder in an unmounted directory

- **Found by** a model testing the fixes to backups and restores.
- **It showed** when `--keep` was changed while no node had the share. Backups went to the bare directory, and stopped once the share was back.
- **Cause:** a missing claim was taken for a lost folder.
- **Fix:** at the same URL, a directory with nothing in it is refused without `--abandon`.
- **Left:** a bare mount point with stray files in it passes for an archive that has lost its folder.
- **Cost:** beginning anew in a wiped directory takes a flag.
- **Test:** `UnmountedArchiveTest.backupSetTakesItForLostOnlyOnRequest`.
