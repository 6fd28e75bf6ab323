# A restore under wrong clocks was undone by late nodes (narrowed)

- **Found by** a model testing the operator's tools on six real nodes.
- **It showed** when one backup was restored twice, the second time with clocks an hour behind. Nodes that had joined in between then started with their data. The serving shards gave way to them, and 1,680 of 2,300 acknowledged events were gone.
- **Cause:** a reopening's generation follows the clock, and the restored disks know nothing of the earlier one.
- **Fix:** the handshake turns such a node away, as it does after [unmarked snapshots](bug-leftover-replicas.md). That takes a reopened history with a control leader, a peer that it does not list, which has heard no control leader since its start, and a later generation of any group in that peer's directory.
- **Cost:** two fields in the handshake. A node of a later history is turned away too if it starts beside an earlier, reopened one that still serves and does not list it.
- **Still open:** a node that the backup lists, and a restored node that has no control leader at that moment, as when it restarts. Generations are all that orders two histories, so these look just like the usual case, in which the later one must win. Without the two conditions, a leftover node would stop the new nodes of a cluster that was restored with right clocks.
- **Tests:** `LostHistoryTest.unlessWrongClocksHaveDatedTheAbandonedHistoryLater`. `evenByANodeThatIsItselfStarting` is expected to fail.
