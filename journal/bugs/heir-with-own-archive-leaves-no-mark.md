# An heir left its source's archive without marking it

- **Found by** a model testing the fixes to backups and restores.
- **It showed** when a new cluster ran `backup set` elsewhere before its restore, or had no keys. A later restore from the old archive brought back a revoked key and an erased person unasked.
- **Cause:** only a change of the setting wrote `succeeded`, only in folders with known keys, and only the check of keys read it.
- **Fix:** a restore into a cluster with another archive marks its sources. `Leaving` also finds them by their tenants, and the mark makes a restore without keys ask for `--yes`.
- **Left:** the mark needs level 2. It comes after the tenants, so that an interrupted restore can be run again without flags; one that is never finished marks nothing.
- **Cost:** a second restore by that same cluster needs `--keep-keys` or `--yes` too.
- **Test:** `LeftArchiveTest.soDoesOneThatHadItsOwnArchiveFirst` and `anHeirWithoutKeysLeavesItToo`.
