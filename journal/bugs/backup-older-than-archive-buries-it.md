# A cold backup that is older than the archive buries it

- **Found by** a model testing the fixes to recovery.
- **How it showed.** An erased person was served and archived links were missing, also in later restores.
- **Cause.** Setting an archive does not compare tenants with their folders there.
- **Fix.** The catalog notes that a restored cluster has yet to write to an archive. If its first `backup set` names one
  that knows its tenants or keys, and that the census has not read, the same entry opens another census. Nothing is
  written there until that ends. The tenants have leapt by then, so it compares the archive with their first verdicts.
  A recovery takes the archive's history, applies the erasures made since the restore, and keeps the rest as `lost-ID`.
- **Rejected.** A census at every `backup set` would let a drill's folder set production aside. Reusing the entry of a
  restore would have worked at level 1, but a late copy of it would take the cluster's own new folder for a lost one.
- **Cost.** All tenants and keys wait for that census. Level 1 has none.
- **Test.** `LateArchiveTest.aBackupThatNamesNoArchiveDoesNotBuryIt`.
