# A restore judged later expiry by a log that had ended

- **Found by** a model testing the fixes to backups and restores.
- **It showed** when a sweep was called off, and a later policy in a later folder expired the rest. A restore to the earlier folder served 6,976 expired cookies. With the sweep called off in the later folder instead, the copy lacked 50,000 that had never expired.
- **Cause:** [the fix for called-off sweeps](restore-finishes-called-off-sweep.md) took the last policy in one folder's log for the tenant's last. No release had the first symptom.
- **Fix:** where the tenant went on past that log, behind a gap, in a later folder or in the running cluster, every later horizon counts in full.
- **Left:** the second symptom is open: such a restore finishes a sweep that was called off, in whichever folder. Reading the later folders' logs would not do, since the time between two folders has none. It needs a record of how far each sweep came, or a comparison with the tenant as it last was. Neither was built. A recovery with a loss still trusts the policy that it kept.
- **Cost:** none.
- **Test:** `LaterRemovalsTest.whatExpiredBelowAWithdrawnHorizonAfterTheLogEndedStaysAway`. `aSweepThatWasCalledOffInALaterFolderIsNotFinished` is expected to fail.
