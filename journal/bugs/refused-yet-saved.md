# A link was answered `refused`, yet saved

- **Found by** its author, who admitted it; a model showed it on real nodes.
- **It showed** for a link without a usable time that named a retracted pair. Its other pairs merged profiles.
- **Cause:** the remark `stale_without_ts` was written as a refusal.
- **Fix:** the result has the event's real status and position, with that `reason`. SDK answers count it as saved, and `refusals` still lists it.
- **Test:** `SegmentCallsTest.anEventThatCanNeverOutrankAnUnlinkIsStaleAndSaysWhy`, which replaces a test that demanded `refused`.
