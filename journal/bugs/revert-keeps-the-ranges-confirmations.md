# Two wrong merges outlived a revert

## The range's confirmations stayed

- **It showed** when a deploy confirmed eight invitations, of which a limit held four. The revert retracted the four that had linked, and the others then joined. A weld that the range had confirmed passed its retrial in the same way.
- **Cause:** the effective log did not say that an event had confirmed an older pair. For a linked pair that was a repeat, and not in the log at all.
- **Tried first:** `hold` clears the confirmation of a weld that was doubted when it linked. That passed both known tests, but only because a later day no longer confirms. It misses pairs that stay held, and welds that were never doubted. It also takes away a good sender's confirmation.
- **Fix:** from the sixth edition, the first confirmation of a pair is no repeat, and its entry has `unconfirmed` under `before`. Before its unlinks, `revert` sends a `retry` with that word in its ID, which takes the confirmation back and neither links nor cuts. The ID names the entry, so a second run leaves a later confirmation alone. A held pair that has linked since the range confirmed it is retracted, since it may owe that to the confirmation.
- **Why not `hold`:** the command reads each hold in the log as a cut, and a right link that the range only confirmed must stay.
- **Cost:** one link through the full rules for each pair that is confirmed later than it came. A good sender's repeat of the range's confirmation is not in the effective log, so it goes too, and the pair is held until she confirms again.
- **Tests:** `RevertConfirmationsTest.friendsWhomOnlyALimitHeldStayOut` and the four after it, `andOneThatTheRangeConfirmedInsideItsWrongMerge`, and `RevertPropertyTest`, which no longer excuses confirmations.

## A match that the range had made was trusted

- **It showed** when the range gave Ada's email to Bob, and another key then named it with Bob's card. A gift had Ada's own pair held at its retry, and the email went back to Bob by the card.
- **Cause:** a revert distrusted a match only if that person had had an email held. The email got that flag after the unlink.
- **Fix:** it distrusts every match beside a retracted pair. Putting every weld in doubt instead broke eight tests.
- **Test:** `RevertClaimsTest.aLaterGiftDoesNotLeaveHerEmailWithAnotherHolderOfHerCard`.
