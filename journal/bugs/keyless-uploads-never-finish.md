# Under overload, no upload with its key in the body finished

- **Found by** a model testing the fixes to the HTTP layer.
- **It showed** with 200 SDK senders at 96 KiB/s on one node: no batch was saved, and their connections closed without a status.
- **Cause:** the fix for [stalled keyless uploads](sdk-keys-in-body-share-one-room.md) displaced the oldest upload, however well it moved. That is the one nearest its end.
- **Fix:** only an upload that is a second behind the least rate gives way, or else the youngest that is younger than the one in need, or holds over eight times as much. Otherwise the one in need is refused. A displaced upload gets 429.
- **Failed attempt:** without the rule for younger ones, newcomers took the room that older uploads needed to grow. That saved 181 batches in 30 s, where keys in the header save 415.
- **Cost:** a caller without a key who keeps the account full of moving uploads can keep out batches over an eighth of their size. A refusal looks at every keyless request.
- **Test:** `RoomTest.ofTooManyUploadsWithoutAKeySomeFinishAndTheRestAreToldToComeAgain`, `MemoryBudgetTest`.
