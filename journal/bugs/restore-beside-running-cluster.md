# Restored nodes reopened beside a running cluster, which then gave way (fixed, unless it is out of reach)

- **Found by** a model testing the operator's tools on real nodes.
- **It showed** when three nodes were backed up, died one by one, were rebuilt on five newer nodes, and were then restored while those ran. The three reopened and served the backup, and no problem was listed. One restart of a newer node made the sides meet, and a link acknowledged since the backup was gone everywhere.
- **Cause:** a restored control group waits 5 seconds for nodes that the backup lacks to call. But a node calls its seeds only while it starts. After that it calls its mates, four witnesses of its clock and the control leader, so nobody called a member that was down and held no replica.
- **Fix:** the control leader calls each member that is down about once a second (`DownCalls`). The callee sees the newer version and fetches the catalog, and so does not reopen. The leader ignores the reply, so the call cannot make it follow a backup that has reopened already. [Retired nodes](restore-onto-retired-nodes.md) are not called.
- **Cost:** one attempt to connect for each such member and second, and at most 400 a second, so a round of 1,000 takes 2.5 seconds. That was not measured. Each failed attempt asks three peers for the address, and may be logged. If another node has taken a dead member's address, the leader lists a `handshake` problem until that member is decommissioned.
  Several snapshots that were not marked as restored, and that went on while the cluster was out of reach, turn away each control leader that calls them. With five real nodes paused meanwhile, three exited once they woke. In one run without the fix all five did. After a cut of 22 seconds all five exited, in both runs of a later tester, and the snapshots served alone. The message advised only emptying the nodes with the newer data, and now names the other way out too.
- **Still open:** a restore that no control leader reaches in those 5 seconds, because of a cut, a pause or an election, reopens as before, and wins when the sides meet. The call was the only attempt. Afterwards the disks and messages are those of a wanted restore whose newer nodes come late, and these must give way.
- **Tests:** `RestoreBesideTest.theRestoredNodesGoOnFromTheRunningCluster` failed for all eight cases without the fix. `norWhenARunningNodeRestarts` and `snapshotsThatWentOnOutOfReachTurnAwayNoRunningNode` are expected to fail, and show what is open.

**Settled in 0.5.0** by [one identity, one history](../one-identity.md). Unmarked copies wait or catch up, marked ones become another cluster, and unmarked snapshots meet the fork screen. No node exits. `RestoreBesideTest`.
