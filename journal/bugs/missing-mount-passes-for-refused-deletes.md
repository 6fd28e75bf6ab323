# A missing mount passed for a refusal to delete

**Found by** a model that reviewed 0.6.0.

**How it showed.** After a reboot without the archive's directory, `status` listed `archive_unpruned`, and said that backups go on.

**Cause.** A delete is followed by a check of the mount, whose failure counted as the delete's.

**Fix.** Only the store's own failure counts as a refusal. There is no cost.

**Test.** `UnmountedArchiveTest.nodesThatRebootWithoutTheMountDoNotSayThatBackupsGoOn`. Without the fix it fails only if a delete
falls into the outage, which other changes to the timing decide.
