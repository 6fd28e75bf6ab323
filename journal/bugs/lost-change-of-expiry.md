# A restore misjudged expiry if the log of its change was lost

- **Found by** a model reviewing restores.
- **It showed** when a sweep to 3 days was called off, the policy later became 7 days, and that part of the log was lost. `restore --yes` brought back all that had then expired.
- **Cause:** the removals had only horizons, and a sweep below an earlier horizon raises none.
- **Fix:** in the fifth edition a change of expiry counts as a change of the removals, whose pages end with the policy's days and position. If those are later than the log's last policy and there is no witness,
  the restore sweeps as far as they stand by the horizon. That only adds to a sweep what the tenant's own policy removes.
- **A first version** heeded only the last such policy. A model testing it lengthened the expiry again, and all came back. Each now counts in full, as a horizon does.
- **Rejected:** letting those days shorten a sweep too. A finished sweep whose policy was lengthened later would then be undone, and that is the commoner case.
- **Left:** a sweep is called off, and its log is lost. In one history it began at a key just before Ada's cookie and took it, and in another it began just after and did not. Horizons, policies and
  counts are equal. The first restore must lack the cookie, and the second must have it. The restore finishes the sweep. I took that for a limit, but a second model showed
  that archiving the walk's first and last key would tell them apart, except for profiles that moved meanwhile. That was not tried.
- **Cost:** a few bytes in each page of removals, and one small object for each change of expiry.
- **Tests:** `LaterRemovalsTest.whatExpiredBelowAWithdrawnHorizonInALostLogStaysAway`. `aSweepThatWasCalledOffInALostLogIsNotFinished` is expected to fail.

Settled: in the sixth edition [a restore finishes no sweep that was called off](../restored-expiry.md).
