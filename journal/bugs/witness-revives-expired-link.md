# A copy gave an expired cookie back to its former owner

- **Found by** a model testing the fixes to restores.
- **It showed** when a cookie had expired, the expiry was lengthened, and a stranger used the browser. No release had it.
- **Cause:** [the witness](restore-finishes-sweep-called-off-past-its-log.md) spared whatever it had. We had seen that, and wrongly taken it for a late expiry.
- **Fix:** it spares an identifier only if that is in the same profile, in that profile's survivor, or still has a pair from before the horizon.
- **Cost:** up to two more reads for each due identifier whose profile has changed. One that a split has left alone counts as expired.
- **Test:** `LaterRemovalsTest.whatExpiredAndCameBackWithAStrangerIsNoSurvivor`.
