# A range was moved twice, which stopped its tenant

- **Found by** the simulator, in 1 of 20,000 fresh seeds. It came with [the check for leftover slices](leftover-slice-swallows-range.md), and was not seen on real nodes.
- **It showed** as an internal error when the home applied an epoch: "shard 3 does not hold the range to move". Such a command fails on every replica.
- **Cause:** the leader planned a move and asked the target about leftovers. It lost office, got it back, and made that move in the new term. The old question was then answered, and the old move went out with the new epoch's header, so it did not count as outdated.
- **Fix:** a move is planned again if the home's epoch has changed while the target was asked.
- **Elsewhere:** a reading of the sequencer's other steps found none like it. Each takes its header before it asks, names the position or move that it was planned for, or goes through a queue that closes with the term.
- **Cost:** none.
- **Test:** `MoveOfAnEarlierTermTest` holds the answer back while the office is handed away and back. Without the fix, all three replicas report an internal error.
