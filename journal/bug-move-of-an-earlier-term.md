# A range was moved twice, which stopped its tenant

- **Found by** the simulator, in 1 of 20,000 fresh seeds. It came with [the check for leftover slices](bug-leftover-slice-swallows-range.md), and was not seen on real nodes.
- **It showed** as an internal error when the home applied an epoch: "shard 3 does not hold the range to move". Such a command fails on every replica.
- **Cause:** the leader planned a move and asked the target about leftovers. It lost office, got it back, and made that move in the new term. The old question was then answered, and the old move went out with the new epoch's header, so it did not count as outdated.
- **Fix:** a move is planned again if the home's epoch has changed while the target was asked.
- **Cost:** none.
- **Test:** `SimulationTest.aMoveThatAnEarlierTermPlannedIsNotMadeAgain` runs that seed. A change to the code's timing deals it another run, and no staged test was written.
