# A cold restore trusted an archive that the cluster had left

- **Found by** a model testing recovery.
- **How it showed.** The archive moved after the backup, and an erasure was archived at the new URL. After the restore
  the erased person was served.
- **Cause.** The census read the old folder's mark `closed` only for keys.
- **Fix.** A tenant whose last folder is closed is set aside. After `backup set` with the new URL, `tenant recover` gets
  all of it. Otherwise it needs `--yes`.
- **Cost.** The mark does not tell a move from `backup off`, so that sets the tenants aside too.
- **Test.** `ColdRestoreTest.anArchiveThatTheClusterLeftVouchesForNoTenant`.
