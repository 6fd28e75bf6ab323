# A release skips a pair that an earlier release held with a later mark

- **Found by** a model testing the changes to the rules.
- **It showed** after an upgrade, as `held` for a release of a pair that a device with a fast clock had claimed and nobody had retracted.
- **Cause:** earlier releases did not store whether a held pair had been retracted, so its mark stands in for that time.
- **No exact fix:** the fact is not stored. Capping the time at the upgrade would cure the fast clock, but let a redelivered confirmation undo a retraction that is dated as far ahead. This was judged, not tried.
- **Test:** `OlderEventsTest.aPairThatAnEarlierReleaseHeldCanBeReleasedBeforeItsMark`, expected to fail.
