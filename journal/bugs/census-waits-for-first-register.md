# A restore just after `backup set` never served

**Found** by the simulator, in 3 of 2,000 seeds. Every disk was replaced by a marked copy after `backup set` had been committed, and before the first register had reached the archive.

**Cause.** The census needs the archive's revocations, and took an archive without a register for one that is not mounted. A restored cluster only reads its archive, so no register ever came,
and every tenant waited until somebody ran `backup off`. With an archive that is full from the start, the window has no end.

**Fix.** If the cluster's own folder is there, the archive is mounted, and no revocation was ever confirmed as archived. The census then ends as it does without an archive: keys are suspended, unless `--keep-keys` was given.
A folder with snapshots and no register is still damage. `RestoredKeysTest` has the case.
