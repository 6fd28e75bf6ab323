# One link ran a majority out of memory

- **Found by** a model trying the worst case of [the unlinks that did the same](cleanup-kills-nodes.md).
- **It showed** when one link joined a profile of 240,000 long identifiers to 14 older ones, each older than the last.
- **Cause:** the giant lost its ID 14 times, and each ID on the way kept a copy of its members until the event ended.
- **Fix:** an ID that is lost lets go of what it had gained. The copies are still made one after the other, in one step.
- **Test:** `BoundedCostTest.anIdThatIsLostKeepsNoCopyOfWhatItHadGained`.
