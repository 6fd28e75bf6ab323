# A salvage remakes a standing block differently, and strangers merge (open)

- **Found by** a model testing the salvage on real nodes. No record was lost in either story.
- **How it showed.** Ann's email, linked only to a cookie, is blocked. She gives it with her phone on a tablet, before or after a salvage. A stranger's login on the tablet then gets her phone: 200 of 200, and none without the salvage.
  Cy's email and Dan's login share a tablet, Cy's email is blocked, and Dan gives his own. After a salvage, `unblock --rejoin` joins the two emails: 16 of 16, and none without it.
- **Cause, by reading.** Ann: `Salvage.addStages` links only personal cuts before the blocks. The remade block cuts no link, so `Blocklist.mayBeACustomers` stays false and nothing is reserved. `SalvagedEvents.addBlocks` does not carry that bit, and the stage for reservations skips pairs held as `blocked`.
  Cy: the remade block cuts the piece as it is now, so its version is the block's position. `Waits.bringsBackAPiece` takes it for unchanged and waives `shared`.
- **Fix.** None has been tried. Ideas: link a browser's cut before the block too, if the old list has `mayBeACustomers`. Leave a piece's version unlike the block's unless it was the same before.
- **Tests,** expected to fail: `SalvagedBlocksTest.aBlockThatCutOnlyABrowserStillReservesHerPhone` and `aRejoinStillRefusesAPieceThatHasGainedAnotherEmail`.
