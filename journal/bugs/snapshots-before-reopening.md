# Unmarked snapshots from before a reopening give way to newer nodes (open)

- **Found by** a model testing the operator's tools on real nodes.
- **It showed** when a cluster was restored from copies, grew, and then went back to older volume snapshots without `mark-restored`. The newer nodes started with their data and were let in. 9 of 12 links that had been acknowledged since were 404, and the control group stalled.
- **Cause:** the [screen for forgotten nodes](leftover-replicas.md) looks for snapshots only between equal generations, and the reopening had raised the newer nodes'.
- **Failed attempt:** it looked whenever the peer's generation was not lower, on the guess that leftovers never go on after a reboot. They do if they list only each other. A model testing that fix had three such nodes boot after a restore: all restored nodes exited, and the abandoned history served. That is worse, so the fix was undone.
- **Why it stays:** in both stories, disks of an older generation have gone on after a reboot, and meet a node of a later one that they do not list. Only the operator knows which is wanted, and `mark-restored` is how to say so.
- **Tests:** in `LostHistoryTest`, `leftoversThatHaveRebootedKeepOutNoNodeOfARestore` passes, and `butSnapshotsFromBeforeAReopeningKeepOutItsNodes`, with the same steps, is expected to fail.

**Settled in 0.5.0** by [one identity, one history](../one-identity.md). A restore in between parts the IDs, and otherwise the fork screen parts the nodes. `ForkTest`. The unmarked rollback itself is in the fault model.
