# Two open faults of `revert`

- **Found by** a model testing it on real nodes. No fix was built for either.
- **Confirmations stay.** A deploy confirmed eight held invitations, of which a limit held four. The revert retracted the other four, and those then joined. The effective log does not list a pair that stays held and gains a confirmation. Release 0.5.0 has it too.
- **A second run can split.** `Welds` replays today's links, so after somebody's unlink a right pair looks as if it had needed the wrong one. It is judged anew, and may stay held. A second run that merged strangers went with [revert's retries](revert-freed-a-gift.md).
- **Tests:** `RevertConfirmationsTest.friendsWhomOnlyALimitHeldStayOut` and `norAfterABlock`, expected to fail.
- **A fix for the first was built and undone.** The log's `before` listed such a pair, and the revert retracted it. A second model found that this broke the manual of 0.5.0, where earlier pairs and confirmations stay: it also retracted right pairs that were only waiting for room. Taking back just the confirmation breaks the same sentence. And a pair that keeps its confirmation joins at its next try, so sparing it the retry only puts that off.
- **Seed 1228 of `RevertPropertyTest`,** which fails without its excuse for confirmations, is the same fault. The racing sender was a wrong guess. The range confirms an older held pair while a wrong merge has it linked. That is a repeat, which the effective log leaves out. The revert holds the pair as a weld, and its retry passes on the confirmation. That is no proof that it cannot be fixed, as a tester pointed out: the full log has the confirmation and its key while it is kept, and the revert could leave that retry out. The pair would then still join at its next link. No such fix was built. `RevertConfirmationsTest.andOneThatTheRangeConfirmedInsideItsWrongMerge`, expected to fail, and the test before it, which lacks only that confirmation.

## A second run after an unlink

- **Fix.** An unlink's entry says until when its pair was linked. So `Welds` now counts such a link for the time in which it stood (`FormerLinks`), unless it had itself linked within a profile, was an introduction, or is retracted by any revert.
- **Measured** on 6,000 random stories with a revert, an unlink and a second run. That run judged pairs anew in 272 and changed a profile in 129, and now does so in 9 and 1. Counting only links from before the range left 114 and 52.
- **Still open** after a block, erasure or expiry, whose entries do not list what they cut. Assuming that a right link was there would leave real welds.
- **Rejected:** an entry that marks a revert as finished. The manual has users lift blocks and run it again, and that run has work to do.
- **Cost:** the command keeps a position for each link that a suspected profile has gained since the range began.
- **Tests:** `aSecondRunAfterAnUnlinkJudgesNothingAnew` and the next fail without it. `aWeldThatSomebodyHasUnlinkedExcusesNoOther` guards the other side.

**Settled later.** The sixth edition [takes the confirmations back](revert-keeps-the-ranges-confirmations.md).
A finished revert now [logs its end](revert-runs-twice.md) after all.
