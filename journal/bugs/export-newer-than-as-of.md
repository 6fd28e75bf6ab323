# An export held profiles from after its `as_of`

- **Found by** a model testing the core under faults.
- **It showed** when a node's messages were held up while a one-shard tenant moved.
- **Cause:** a slice was pinned by its epoch, which the writes of a whole tenant do not raise.
- **Fix:** the position is checked too.
- **Test:** `FeedsTest.aSliceThatHasGoneOnWithoutEpochsIsNotPinnedForAnOlderPosition`.
