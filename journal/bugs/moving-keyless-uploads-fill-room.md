# A stranger's moving uploads can keep out batches whose key is in the body

- **Found by** the model that [let keyless uploads finish](keyless-uploads-never-finish.md), by reading its fix.
- **It showed** as 429 while a caller without a key kept the keyless account full of uploads that move at the least rate, and are at most eight times the batch's size.
- **Cause:** all callers without a key counted as one.
- **Fix:** they are told apart by address. The address that holds more gives way, and cannot displace one that holds less. Senders with one upload each are treated as before.
- **Second fix:** an upload that comes four times as fast as another displaces it, the youngest first. And a buffer no longer doubles past its body's declared length, which had wasted the room.
  Beside 400 connections from the same address that each sent 100 KB and then 40 KB a second, 35 of 60 batches of 450 KB were saved, where 5 had been.
  Under seeded honest overload such batches now get over 90% of the rate of those with a key in the header, where they got 71%. The 56% of real nodes was not measured again.
- **Its cost:** when the room is full, a sender on a slow link gives way to one on a fast link.
- **Still open:** a stranger who sends about as fast as the sender, from the same address or from many. No fix is possible for that: until the key comes, at the body's end, their bytes
  can be the same, so any rule treats them alike, and the room is finite.
- **Failed attempt:** displacing the oldest upload, which let none finish under honest overload.
- **Test:** `UploadOverloadTest`, and `MemoryBudgetTest`'s `aStrangersMovingUploadsLeaveRoomForABatchWithItsKeyInTheBody` and `fromOneAddressTheyGiveWayToABatchThatComesFarFaster`. `soTheyDoIfBothComeFromOneAddress` is expected to fail.
- **Settled in 0.5.0:** an SDK's URL can carry the key, so its batch is charged to its tenant from the head on, and the manual's examples do that. A sender that names its key only in the body stays exposed,
  for the reason above, and the fault model says so. A switch that refuses such senders was not built: the keyless account is bounded by itself, so the switch would protect nobody else.
  `soTheyDoIfBothComeFromOneAddress` demanded the impossible. It is replaced by a test with the same strangers and a keyed sender, and by `SegmentCallsTest.aKeyInThePathCountsBeforeTheBodyComes`.
