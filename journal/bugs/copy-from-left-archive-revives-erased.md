# A copy from an archive that was left served erased people unasked

- **Found by** a model reading the fixes to restores.
- **It showed** with `--to` or `--as` in another cluster, after `backup off` and an erasure.
- **Cause:** consent was asked only for missing events, which those options do not want.
- **Fix:** it is also asked if the tenant's last folder was left, unless the source itself is there to give its erasures.
- **Cost:** such restores need `--yes`.
- **Test:** `LeftArchiveTest.copiesAndEarlierPositionsLackLaterErasuresOnlyOnRequest`.
