# One split makes repair read all of a tenant's held pairs

- **Found by** the developers, who listed it among the limits.
- **It showed** as 12 steps of repair among 20,000 unrelated held pairs, against 2 without them. Among five million a sweep takes 5 to 15 seconds.
- **Cause:** a member lists only about 450 held partners, and the pair table cannot be searched by one end. Repair also gave up on a piece with over 512 held pairs, though its members listed them all.
- **Fix** for the second: a piece may list 2,048, in the same 64 KiB. A step of repair, and so its pause in the writes, can be about half as long again.
- **Failed attempt:** more bytes for a few pieces of each reply. `RepairTest.piecesWithLongHeldPairsMakeNoReplyTooLargeToSend` holds every piece to its share.
- **Still open** for a larger piece, and for a member whose list was dropped. Not tried: writing each full list as a record of its own, under the member's key and a number. That is a new kind of stored record, repair would need a stored place within a piece, and lists that earlier releases dropped would still need the sweep.
- **Test:** `SweepCostTest`, which counts steps. The two cases with thousands are expected to fail.
- **Settled** by [the fourth edition](../fourth-edition.md#finding-every-held-pair), in which a member files the partners that it cannot list. All three cases pass. Only lists that an earlier release dropped still need the walk.
