# A revert spared a pair that had never been linked

- **Found by** the author of `revert`, and shown on real nodes by a model testing it.
- **It showed** as a guest's phone that stayed in a customer's profile, after the range had parted their browser.
- **Cause:** the log did not say which pairs a `part` had held, so every held pair of that browser was spared.
- **Fix:** from the fifth edition a held pair keeps the position that parted it, and the log gives it as `linked_until` when the pair links. For older entries such a pair is named, and goes if it is a [weld](revert-welds-strangers.md).
- **Cost:** a few bytes for each parted pair, and for each held pair that links.
- **Test:** `RevertStoriesTest.aPartSparesNoPairThatWasAlwaysHeld`.
