# A salvage forgot what a recent block had cut, and a stranger got the person (partly open)

- **Found by** a model testing the salvage on real nodes.
- **How it showed.** Ann's email was blocked in the part of the log that some shards lost. After the salvage, Bob's email on her tablet joined her login, for 28 to 42 of 200.
- **Cause.** A piece waits because of its cut pairs. Their records were lost, and the links were gone too: either the piece was newer than the block, or the email was and so was left out of the older piece.
- **Fix.** An older profile keeps its links with an identifier that is still blocked, since the block will cut them again. A newer piece counts its cuts, so its held logins or emails are linked first if all of them are cuts.
- **Cost.** One more pass over the profiles. Such a pair's mark is the time at which its end was last seen.
- **Open:** the cuts are still lost if the block has been lifted without a rejoin (`SalvagedBlocksTest.whatALiftedBlockHadCutStillWaits`, expected to fail) or, by reading, if the piece's member has other held logins or emails.
- **Test.** `SalvagedOutcomesTest.whatARecentBlockHasCutStillWaitsAndCanBeRejoined`.
