# An unblock or release without a `ts` was `stale` just after an upgrade

- **Found by** a model testing upgrades.
- **It showed** with clients that retry through the restart: 10 of 12 unblocks left a block of 0.3.0 standing.
- **Cause:** such a block [counts as made at the upgrade](older-unblock.md). The event was stamped at receipt, and then waited for the leader that logs the upgrade, up to 229 ms later.
- **Fix:** two releases never run together, so an event that this release stamped counts as newer than whatever an earlier one stored without a time. Blocks and retractions that have a time are compared as before.
- **Rejected:** dating the upgrade 8 seconds back, which would let an older unblock undo a last-second block.
- **Cost:** none. An event whose own `ts` is before the upgrade stays `stale`.
- **Test:** `OlderEventsTest.whatWaitedForTheUpgradeWithoutATimeIsNewerThanAllThatAnEarlierReleaseStored` and `butNotThanABlockOrRetractionThatOvertookIt`.
