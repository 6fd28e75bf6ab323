# Three small misreadings on the SDK paths

- **Found by** a model testing intake.
- **It showed** as the date `20260302` read as a time in 1970, `"timestamp": ""` refused, and no `stale_without_ts` for an event with a held pair.
- **Cause:** digits were tried as milliseconds first, an empty time counted as invalid, and the status `held` hid a pair that stayed retracted.
- **Fix:** the date is read rightly and saved as `unsure`, so that redelivering one that was saved in 1970 undoes no unlink. An empty time is absent. The rules report a retracted pair whatever the status.
- **Test:** `SegmentFormatTest.keepsATimeThat…`, `anEmptyTimeIsAbsent`, and `SegmentCallsTest.aRetractedPairIsListedEvenIfAnotherIsHeld`.
