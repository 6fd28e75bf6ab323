# A caller without a key kept out SDKs that put theirs in the body

- **Found by** a model testing the guards.
- **It showed** as 429 for such batches, and for the console, while 36 uploads held back their last byte.
- **Cause:** all keyless requests share one account, which refused newcomers.
- **Fix:** when it is full, a request that has fallen behind gives way. The first rule, the oldest, [let no upload finish](keyless-uploads-never-finish.md).
- **Cost:** nothing tells a sender from a stranger before the key has come, so put it in the header where the SDK can.
- **Test:** `RoomTest.stalledUploadsWithoutAKeyGiveWayToABatchWithOneInItsBody`, `MemoryBudgetTest`.
