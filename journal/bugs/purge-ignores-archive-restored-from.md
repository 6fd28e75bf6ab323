# `archive_purged_to` ignores the archive that a tenant was restored from

- **Found by** a model testing the fixes to backups.
- **It shows** when a new cluster sets one archive, and then restores from another. The field passes an erasure whose values the other still has.
- **Cause:** the restore marks its source as succeeded, but does not list it among the cluster's former archives.
- **Open.** No fix has been tried. Listing the source as a former archive is the likely one.
- **Test:** `PurgedToTest.soDoesOneThatTheTenantWasRestoredFrom`, which is expected to fail.
