# A restore judged later expiry by a log that had ended

- **Found by** a model testing the fixes to backups and restores.
- **It showed** when a sweep was called off, and a later policy in a later folder expired the rest. A restore to the earlier folder served 6,976 expired cookies. With the sweep called off in the later folder instead, the copy lacked 50,000 that had never expired.
- **Cause:** [the fix for called-off sweeps](restore-finishes-called-off-sweep.md) took the last policy in one folder's log for the tenant's last. No release had the first symptom.
- **Fix:** where the tenant went on past that log, behind a gap, in a later folder or in the running cluster, every later horizon counts in full.
- **Left:** the second symptom, which [a witness](restore-finishes-sweep-called-off-past-its-log.md) has fixed since. A recovery with a loss still trusts the policy that it kept.
- **Cost:** none.
- **Test:** `LaterRemovalsTest.whatExpiredBelowAWithdrawnHorizonAfterTheLogEndedStaysAway`. `aSweepThatWasCalledOffInALaterFolderIsNotFinished` is expected to fail.
