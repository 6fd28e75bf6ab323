# A stranger's moving uploads can keep out batches whose key is in the body (partly open)

- **Found by** the model that [let keyless uploads finish](bug-keyless-uploads-never-finish.md), by reading its fix.
- **It showed** as 429 while a caller without a key kept the keyless account full of uploads that move at the least rate, and are at most eight times the batch's size.
- **Cause:** all callers without a key counted as one.
- **Fix:** they are told apart by address. The address that holds more gives way, and cannot displace one that holds less. Senders with one upload each are treated as before.
- **Still open:** behind one proxy, or against many addresses, nothing tells a sender from a stranger before its key has come. Under honest overload such batches are saved at 56% of the rate of those with a key in the header, which are refused before their body is read. That was not measured again.
- **Failed attempt:** displacing the oldest upload, which let none finish under honest overload.
- **Test:** `MemoryBudgetTest.aStrangersMovingUploadsLeaveRoomForABatchWithItsKeyInTheBody`, and `soTheyDoIfBothComeFromOneAddress`, which is expected to fail. So is `UploadOverloadTest`, whose seeded senders get 71% of that rate.
