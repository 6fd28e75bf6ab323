# An older unblock lifted a newer block

- **Found by** a model following other testers' leads.
- **It showed** when an unblock got 503, a block followed, and the unblock was sent again.
- **Cause:** the blocklist kept no times.
- **Fix:** a block keeps its `ts`, and an older unblock is `stale`. Automatic blocks have none and always lift. At first so did those of earlier releases, as a model testing the fix on an upgraded cluster showed. Their times were not stored, so they count as made at the upgrade. A block always applies, since a split is the lesser harm.
- **Cost:** 16 bytes for each entry of the blocklist. An unblock that is dated between an earlier release's block and the upgrade is `stale` too.
- **Test:** `OlderEventsTest.anOlderUnblockLiftsNoNewerBlock` and `aBlockOfAnEarlierReleaseIsAsNewAsTheUpgrade`.
