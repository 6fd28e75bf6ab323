# A rejoin left a customer with two emails split (partly open)

- **Found by** a model testing the rules. 0.3.0 has it too.
- **It showed** after `block` and `unblock --rejoin` of a login, with no event in between. One email was linked with the login, and the other only with her browser, which stayed held as `shared`.
- **Cause:** once the first email is back, both profiles have an email.
- **Rejected:** retrying browsers first, or sparing every cut pair. A guest who took the browser meanwhile would be merged.
- **Fix:** `shared` does not hold the retry of a login's cut pair if the other piece still has the version that this login's block gave it.
- **It caused a wrong merge,** which a model found by reading it. One block of two logins gives the pieces of both that version, so a pair that an earlier block had cut took the other's piece. The pair must now be one for which the piece [waits](block-hands-person-to-stranger.md), which no stranger can have joined by a browser. Another cut pair with that piece can stay held, though the piece is back. See `RejoinTest.norDoesAPieceOfSomebodyWhoWasBlockedWithHer`.
- **A blocked email** is spared in the same way. Unlike a login it can have gone to another person since, so it must still be alone in its profile.
- **What remains:** a piece that has changed since, and the pieces of a blocked identifier that is no login or email, are held as before, since they may be somebody else's. The command counts them as `not_rejoined`, and a `release` joins them.
- **Tests:** `RejoinTest.anEmailThatWasTiedThroughABrowserComesBackAfterTheOther` and `aGuestWhoTookThatBrowserMeanwhileDoesNot`. `soDoesThatEmailAfterABlockOfItsOwn` and `butNotIfItHasGoneToSomebodyElseSince` are for the email. `andAfterItsPieceHasGainedACookie` is expected to fail.
- **Failed attempt:** sparing a piece that has only grown since the block, by the position of its last split. In 60,000 [random households](block-hands-person-to-stranger.md) it mended 125 splits, and made 69 new wrong merges, 5 of which do not happen without the blocks. A waiting piece can still join a stranger, by a strong pair or by another rejoin.
- **Left to try:** asking whether the piece has gained an email since, where its version only says that it has changed.
- **Settled** by [the fourth edition](../fourth-edition-checks.md), whose scenarios replace the tests above. Fixed: a cut pair returns as it was unless its piece has gained more than browsers (`blocks.txt`).
