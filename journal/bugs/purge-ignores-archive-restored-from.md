# `archive_purged_to` ignores the archive that a tenant was restored from

- **Found by** a model testing the fixes to backups.
- **It shows** when a new cluster sets one archive, and then restores from another. The field passes an erasure whose values the other still has.
- **Cause:** the restore marks its source as succeeded, but does not list it among the cluster's former archives.
- **Fix:** before it builds anything, a restore lists its source there, with the lineages that it takes. Only their descendants wait. `--abandon` ends the wait once that archive has no snapshot of them, or cannot be read.
- **Rejected:** a plain former archive. One tenant that moves in from a living cluster would hold back all others for good, and `status` would ask for that cluster's archive to be deleted.
- **Cost:** 8 bytes in the catalog for each such tenant, from level 2. A copy made with `--as` is a tenant of its own, and does not wait.
- **Test:** `PurgedToTest.soDoesOneThatTheTenantWasRestoredFrom`.
