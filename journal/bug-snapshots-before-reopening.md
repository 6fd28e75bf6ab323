# Unmarked snapshots from before a reopening gave way to newer nodes

- **Found by** a model testing the operator's tools on real nodes.
- **It showed** when a cluster was restored from copies, grew, and then went back to older volume snapshots without `mark-restored`. The newer nodes started with their data and were let in. 9 of 12 links that had been acknowledged since were 404, and the control group stalled.
- **Cause:** the [screen for forgotten nodes](bug-leftover-replicas.md) looked for snapshots only between equal generations, and the reopening had raised the newer nodes'.
- **Fix:** it looks whenever the peer's generation is not lower.
- **Cost:** none known. Leftovers go on after a reboot only if every node that they list shows the same history, or an operator vouches.
- **Test:** `LostHistoryTest.andOneThatJoinedAfterAReopeningWhichTheyPredateToo`.
