# A suppression lost its time in a restore to an old position

- **It showed** after a restore to a position under the fourth edition. An `unsuppress` at the suppression's own time was `stale` if a later link had been refused, so the person stayed out.
- **Cause:** the restore gave the later floors to a tenant whose edition has no field for a suppression's time, and the leader upgraded it only afterwards. The floor's time then stood in for it.
- **Fix:** the entry that ends the restore's leap also upgrades such a tenant to the fifth edition, before any floor is applied. Every cluster that this release runs has that edition, so the fix needs no level.
  The leader takes it on to the sixth as usual.
- **Test:** `RestoreToOldEditionTest`, on whole and spread copies. It replaces a test of the rules alone, which was expected to fail and could not see the order of a restore's steps.
