# A slow minority's log objects were pruned early

- **Found by** a model fixing [the case of one slow clock](slow-clock-prunes-log.md).
- **It showed** in a simulation, when five of eleven nodes started first with clocks 200 days slow. A day later their log objects were gone, and a restore to a position in them failed.
- **Cause:** nothing tells such nodes that their time is wrong, and pruning went by their dates.
- **Fix:** an object also stays unless its number is below the count in the manifest of each tenant's oldest sound snapshot (`NeededLog`). A snapshot inside the window is not replaced by one with an older date. Only a time that most clocks show can call the newest snapshot one from the future, so such a minority takes none for that reason.
- **Left:** they still date [events](minority-of-clocks-expires-cookies.md), and a snapshot that is asked for or needed. That replaces its predecessor as soon as this leaves the window, which is up to a day early.
- **Cost:** a pass of the pruner reads one manifest for each tenant that has changed. A snapshot that a new control leader began before it had heard from a shard keeps that shard's log up to a day longer.
- **Test:** `WrongClocksTest.slowClocksThatHearOnlyEachOtherCostNoPositionOfTheWindow` and `RetentionTest`. Two earlier forms of the first passed without the fix, since a young object before the misdated one shields it.
