# An older release undid a newer unlink

- **Found by** a model testing the rules.
- **It showed** when a release got 503, the pair was retracted, and the release was sent again.
- **Cause:** a release was tried whatever its time.
- **Fix:** a pair remembers the mark of its last retraction, also while it is held again, and an older release does not try it.
- **Cost:** after a link from a fast clock and an unlink, a release needs a `ts` that is no lower than the link's. One that is sent again without a `ts` is stamped anew, and cannot be recognised.
- **Test:** `OlderEventsTest.anOlderReleaseLeavesAPairRetractedEvenIfItIsClaimedAgain`.
