# A salvage remakes a standing block differently, and strangers merge

- **Found by** a model testing the salvage on real nodes. No record was lost in either story.
- **How it showed.** Ann's email, linked only to a cookie, is blocked. She gives it with her phone on a tablet, before or after a salvage. A stranger's login on the tablet then gets her phone: 200 of 200, and none without the salvage.
  Cy's email and Dan's login share a tablet, Cy's email is blocked, and Dan gives his own. After a salvage, `unblock --rejoin` joins the two emails: 16 of 16, and none without it.
- **Cause.** The salvage staged events in the hope that the rules would decide as they first had. But what a hold or a block keeps follows from how things stood when it began. Ann's remade block cut no link, so it passed for a placeholder's. Cy's cut the piece as it was now, so that looked unchanged. [Three](salvage-recent-customer.md) [other](salvage-loses-block-cuts.md) [bugs](salvage-loses-reservation.md) had the same cause.
- **Fix.** Nothing is decided twice. The new log has a `Statement` for each block and each held pair, which the rules take as it is. Blocks keep their old positions, and a piece that is as its block left it keeps its version.
  A pair whose record is lost is stated from the log's outcome, from an end's list, or from a link that a later block must have cut. Only in that last case is it guessed whether the cut parted a person, and in doubt it did.
- **Attempts on the way.** Guessing doubts and reservations from the log left 5 wrong merges in 1,800 households, since a wrong doubt lets a stranger go first. So an outcome now has them, in the spare bits of its reason. Never waiving `shared` after a salvage would have kept an owner from her rejoin.
- **Measured** against a twin that had the same events and no salvage. Of 3,600 households each, these ended with a pair together that the twin had apart:

  | Lost | Before | After |
  |---|---|---|
  | Nothing of theirs | 42 | 0 |
  | A slice's last five events of each | 66 | 10 |
  | The home's, which were then sent again | 328 | 97 |

  Those 10 had [lost an old link](old-tenant-cannot-be-recovered.md). Those of the 97 that were read had [lost holds](salvage-judges-log-anew.md), or a block that no rejoin then knew.
  On six real nodes of which three went back, five stories of 200 people each gave 200, 200, 17, 43 and 68 wrong merges. Now they give none.
- **Cost.** A flag for events and five bits in outcomes, both in 0.4.0's formats. The log's end is read twice. Sent to another tenant, a salvaged log retracts the pairs that it had stated.
- **Tests.** `SalvagedHouseholdsTest`, and in `SalvagedBlocksTest`, `aBlockThatCutOnlyABrowserStillReservesHerPhone`, `aRejoinStillRefusesAPieceThatHasGainedAnotherEmail` and `aRejoinStillBringsBackAPieceThatIsAsTheBlockLeftIt`.
