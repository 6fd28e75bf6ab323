# A stranger's moving uploads can keep out batches whose key is in the body (open)

- **Found by** the model that [let keyless uploads finish](bug-keyless-uploads-never-finish.md), by reading its fix.
- **It shows** as 429 while a caller without a key keeps the keyless account full of uploads that move at the least rate, and are at most eight times the batch's size.
- **Cause:** nothing tells a sender from a stranger before its key has come.
- **Failed attempt:** displacing the oldest upload, which let none finish under honest overload.
- **Test:** `MemoryBudgetTest.aStrangersMovingUploadsLeaveRoomForABatchWithItsKeyInTheBody`, expected to fail.
