# Unmarked snapshots were not compared with the archive's catalog

- **Found by** a model testing the fixes to recoveries.
- **Showed** with snapshots from before a `backup off` and `backup set`. An erased person was served, an archived link was
  missing, and no problem was listed. Revoked keys and deleted tenants came back too, and the next register hid that.
- **Cause.** `ForgottenLog` reads only the log of the folder that the old catalog names.
- **Fix.** After a power loss, the control leader lists its folder before it saves a register (`ForgottenCatalog`). A version that the catalog never had, or the
  object `next` that a committed change of archive leaves, shows another history. One control entry then does what a marked restore does: the cluster only reads the last
  archive, and takes a census of all. A plain power loss has neither sign, so it waits for nothing.
- **Rejected.** The mark `closed` is no sign, since it is written before the change, which a power loss can undo.
- **Cost.** At level 2, one object, one control entry and one call. After such a finding the cluster lists `no_backup` until `backup set`. That also
  follows a drill on unmarked clones that wrote to the same folder.
- **Left.** Keys and tenants served until the archive had answered, and [now wait](second-history-was-ignored.md). Without an archive, or at level 1, nothing tells the snapshots [from a power loss](../disks-that-look-alike.md).
- **Test.** `UnmarkedCatalogTest`. The drills use unmarked snapshots only without an archive, so they show only that there is no false alarm.
