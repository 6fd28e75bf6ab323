# A revert did not name the block that its range had caused

- **Found by** a model that followed the recipe for undoing a deploy.
- **It showed** as a customer's email that stayed blocked, with no word of it.
- **Cause:** repair blocks a hub just after the last wrong entry, and only the range was read.
- **Fix:** the plan reads on, and names each end of a reverted pair that has been blocked since and still is.
- **Cost:** that read.
- **Test:** `RevertStoriesTest.aBlockJustAfterTheRangeIsNamed`.
