# A salvage forgot what a recent block had cut, and a stranger got the person

- **Found by** a model testing the salvage on real nodes.
- **How it showed.** Ann's email was blocked in the part of the log that some shards lost. After the salvage, Bob's email on her tablet joined her login, for 28 to 42 of 200.
- **Cause.** A piece waits because of its cut pairs. Their records were lost, and the links were gone too: either the piece was newer than the block, or the email was and so was left out of the older piece.
- **First fix.** An older profile keeps its links with an identifier that is still blocked, since the block will cut them again. A newer piece counts its cuts, so its held logins or emails are linked first if all of them are cuts.
  That left the cuts of a block that had been lifted without a rejoin, and of a member with other held logins or emails.
- **Second fix,** by [stating holds and blocks](salvage-remakes-block.md). A lifted block's cuts are stated like any other's, and a member's list says which of its partners are cuts.
- **Cost.** Passes over the profiles. A pair that only a list has takes as its mark the time at which its end was last seen.
- **Tests.** `SalvagedOutcomesTest.whatARecentBlockHasCutStillWaitsAndCanBeRejoined`, and in `SalvagedBlocksTest`, `whatALiftedBlockHadCutStillWaits` and `alsoIfHerTabletHasAnotherHold`.
