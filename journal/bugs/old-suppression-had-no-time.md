# An older `unsuppress` lifted a suppression of 0.5.0

- **Found by** a model testing upgrades.
- **It showed** when the erased person was linked again after `upgrade finalize`.
- **Cause:** a suppression without a time lost to any `unsuppress`.
- **Fix:** it counts as dated at its floor, or at the upgrade if that is earlier. That also covers a restore to before the upgrade.
- **Cost:** a late `unsuppress` is `stale` if a refused link from before the upgrade is newer. The command now exits with an error on `stale`.
- **Test:** `LateEventsAfterErasureTest.anOlderUnsuppressLiftsNoSuppressionFromBeforeTheUpgrade`.
