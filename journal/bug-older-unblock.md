# An older unblock lifted a newer block

- **Found by** a model following other testers' leads.
- **It showed** when an unblock got 503, a block followed, and the unblock was sent again.
- **Cause:** the blocklist kept no times.
- **Fix:** a block keeps its `ts`, and an older unblock is `stale`. Automatic blocks, and those of earlier releases, have none and always lift. A block always applies, since a split is the lesser harm.
- **Cost:** 16 bytes for each entry of the blocklist.
- **Test:** `OlderEventsTest.anOlderUnblockLiftsNoNewerBlock`.
