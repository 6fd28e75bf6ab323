# A caller without a key kept out SDKs that put theirs in the body

- **Found by** a model testing the guards.
- **It showed** as 429 for such batches, and for the console, while 36 uploads held back their last byte.
- **Cause:** all keyless requests share one account, which refused newcomers.
- **Fix:** when it is full, the oldest request that has waited over 250 ms for its client loses its connection.
- **Cost:** a sender that can fill the account four times a second still displaces slow uploads. Nothing tells those apart before the key has come, so put it in the header where the SDK can.
- **Test:** `RoomTest.stalledUploadsWithoutAKeyGiveWayToABatchWithOneInItsBody`, `MemoryBudgetTest`.
