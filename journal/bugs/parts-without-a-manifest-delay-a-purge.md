# Parts without a manifest held the archive's purge for a day

- **Found by** the promise check in CI, at 6b5c7538 on a crowded machine. The code was as in 0.5.0.
- **It showed** as `erasures.check.ts` waiting 180 seconds in vain for `archive_purged_to`. Two tenants each had an old snapshot's parts without its manifest, and the control leader had changed about when that snapshot was due to go.
- **Cause:** `Retention.isAbandoned` keeps such parts for a day, since an earlier leader may still be finishing them. The position rightly waits.
- **Fix:** the parts also go once a later, finished snapshot is older than `--keep`. Pruning would then take them even with a manifest, so it no longer matters whether anybody finishes them.
- **A first fix was too little.** It changed only what a tidying deletes. A new leader that finds nothing else to prune does not tidy for up to an hour, so such parts now start a tidying themselves.
- **Test:** `CutShortPruningTest.soDoesOneThatHasLostItsManifest`, which was expected to fail, and the case after it. The promise check is unchanged.
