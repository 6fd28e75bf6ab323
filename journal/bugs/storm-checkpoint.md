# A checkpoint in a spread tenant's split storm killed nodes

- **Found by** a model testing spread tenants.
- **It showed** as `OutOfMemoryError` in one leader after another.
- **Cause:** to finish the paused event, it ran the rest of the epoch in one step. A reopening ran all waiting work in the same way.
- **Fix:** it steps only until that event ends. A reopening queues its leap. The work of paused events counts towards the next checkpoint.
- **Test:** `ReplicaFuzzTest.aCheckpointFinishesThePausedEventOfAnEpochAndNoOther`.
