# A restore onto decommissioned nodes runs beside their successors (open)

- **Found by** a model testing the operator's tools on real nodes.
- **It showed** when three nodes were backed up, replaced by three others, decommissioned, and then restored, while the others kept their data. Both sides were ready, listed no problem, and acknowledged links that the other lacked. When a new node with seeds on both sides joined, the successors dropped all that they had acknowledged since the backup. So they did if they had never stopped.
- **Cause:** the backup lacks the successors, and they [call no retired seed](old-seed-haunts-address.md). Nothing crosses, so the restore reopens unopposed, and its generation wins whenever the two do meet. If one of the backup's nodes is still a member, they meet at once.
- **First failed attempt:** a starting node fetched the directory from its retired seeds too. That gave one cluster, whether the successors started with the restore or late. But with a backup started by mistake beside the serving successors, restarting one of them made all three drop an acknowledged link, on real nodes. Without the change they keep it.
- **Second failed attempt:** a starting node only told its retired seeds its directory's version, and ignored the reply. A restore that had yet to reopen then went on from the successors, and one that had reopened did not oust them. But it did nothing for successors that start late or never stop. And the handshake alone does harm: with unmarked snapshots running at the seeds' addresses, a restarted node of the live cluster exited, and said to empty its directory.
- **Why it stays:** successors that start after the reopening see the same disks and messages whether the restore is wanted, and they must give way, or is a mistake, and they must not. Only the operator knows, and emptying them is how to say so. Keeping the backup from reopening at all looks possible, but was not tried. It needs a call to retired addresses every few seconds, for ever, by a handshake that can neither turn the caller away nor list a problem.
- **Cost:** none, as no code changed.
- **Tests:** in `RetiredSeedsTest`, three are expected to fail: for successors that start with the restore, that start late, and that meet it through a new node. `aBackupThatRunsBesideTheSuccessorsDoesNotOustThemWhenOneRestarts` passes, and fails with the first attempt.

**Settled in 0.5.0** by [one identity, one history](../one-identity.md). Unmarked copies wait, and marked ones become another cluster. `RetiredSeedsTest`.
