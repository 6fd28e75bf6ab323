# A revert spared a pair that a block had cut long ago

- **Found by** a model testing `revert` on real nodes.
- **It showed** as a stranger who stayed in a profile, though her pair had been held as shared since its unblock.
- **Cause:** every pair that a block had ever cut was taken for one that returns by itself.
- **Fix:** only one that was cut since the range began stays in any case. Another is judged anew if it is a [weld](revert-welds-strangers.md), which has the cost.
- **Test:** `RevertStoriesTest.aPairThatWasCutLongAgoAndThenHeldIsNotSpared`.
