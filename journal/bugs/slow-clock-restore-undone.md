# A restore under wrong clocks was undone by late nodes (narrowed)

- **Found by** a model testing the operator's tools on six real nodes.
- **It showed** when one backup was restored twice, the second time with clocks an hour behind. Nodes that had joined in between then started with their data. The serving shards gave way to them, and 1,680 of 2,300 acknowledged events were gone.
- **Cause:** a reopening's generation follows the clock, and the restored disks know nothing of the earlier one.
- **Fix:** the handshake turns such a node away, as it does after [unmarked snapshots](leftover-replicas.md). That takes a reopened history with a control leader, a peer that it does not list, which has heard no control leader since its start, and a later generation of any group in that peer's directory.
- **Cost:** two fields in the handshake. A node of a later history is turned away too if it starts beside an earlier, reopened one that still serves and does not list it.
- **Second fix,** for a node that the backup lists and for a restored node without a control leader: the directory remembers the control group's last 16 generations. A later history that has ours among them comes in as before.
  Any other is a rival. Its nodes are turned away if ours has a control leader, and otherwise put off, and listed, until either side has one.
  On real nodes a listed node undid the restore before this, and is now turned away, also when the others restart.
- **Its cost:** a list in the directory and in the handshake. With right clocks, a leftover of an earlier restore joins only once the later one has a control leader. If that waits for the leftover, as after a power loss, it takes a `vouch` or emptying it.
- That fix [turned a later restore away under right clocks](later-restore-turned-away.md), so it now applies only on a sign that a date is wrong.
- **Still open:** abandoned nodes that elect a control leader of their own. They then look just like a later restore that a leftover meets, and only the clocks order the two.
  Keeping rivals apart for good was rejected: with right clocks the leftovers would go on acknowledging writes in the shards that they hold, which would be lost in the end.
- **No rule can choose the right one.** Take two restores of one backup onto nodes that never meet until both have a control leader. One dates itself an hour after the other. Whether it came later under right clocks, or earlier and the other's clocks were slow, every disk and message is the same, and the first case must end in its favour.
  What is left is to choose neither, and stop both until an operator empties one. That was not tried: three forgotten nodes that are switched on would then stop a sound cluster, under right clocks too.
- **Tests:** `LostHistoryTest.unlessWrongClocksHaveDatedTheAbandonedHistoryLater`, `evenByANodeThatIsItselfStarting` and `andEvenIfTheBackupListsIt`. `andEvenIfItsOwnHistoryHasAControlLeader` is expected to fail.

**Settled in 0.5.0** by [one identity, one history](../one-identity.md). Each restore has its own ID, so histories are never ranked. `ForkTest.noClockLetsInANodeOfAnAbandonedRestore`.
