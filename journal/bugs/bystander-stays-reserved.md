# A bystander of somebody else's block stays split (open)

- **Found by** a model testing the core on real nodes, and in 2 of 18,562 random households.
- **It showed** when Ann's email was blocked, Bob signed in once on her tablet, and the rejoin made her whole. On his own laptop, Bob's email was then held as `shared`, however often it came. 0.3.0 gives him her phone instead.
- **Cause:** his claim [reserved](rejoin-leaves-room-for-stranger.md) both profiles. Once hers has a login again that pair can never link, but it stops reserving only at its next try, and nothing tries it.
- **No fix was built.** His link reads only the profiles that it names, so it cannot see hers. The rejoin or repair would have to retry his pair, and only if a limit is sure to hold it. If an unlink comes between that check and the retry, it links, which is the merge that the wait prevents. It needs an event that can end a reservation and never link.
- **Way out:** `unlink` his held pair.
- **Test:** `WaitingPiecesTest.aStrangerWhoSignedInOnHerTabletStillGainsHisOwnEmail` is expected to fail.
- **Settled** by [the fourth edition](../fourth-edition-checks.md), whose scenarios replace the tests above. Fixed: there are no reservations (`blocks.txt`).
