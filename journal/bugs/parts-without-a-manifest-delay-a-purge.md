# Parts without a manifest hold the archive's purge for a day (open)

- **Found by** the promise check in CI, at 6b5c7538 on a crowded machine. The code is as in 0.5.0.
- **It showed** as `erasures.check.ts` waiting 180 seconds in vain for `archive_purged_to`. Two tenants each had an old snapshot's parts without its manifest, and the control leader had changed about when that snapshot was due to go.
- **Cause:** `Retention.isAbandoned` keeps such parts for a day, since an earlier leader may still be finishing them. The position rightly waits.
- **No fix was tried,** as it came after the round's last change to the product. Parts could go once a later, finished snapshot is older than `--keep`, since pruning would then take them even with a manifest.
- **The check is unchanged,** and will fail again whenever a fault meets that moment.
- **Test:** `CutShortPruningTest.soDoesOneThatHasLostItsManifest` is expected to fail.
