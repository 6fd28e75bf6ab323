# A restored backup passed for its source

- **Found by** the developers, who listed it among the limits.
- **It showed** as cluster IDs that agree, so that nodes with the same credentials took each other in. So does the ID of a cluster that was upgraded without tenants, with that of any other upgraded one.
- **Cause:** the ID is part of the data, and an upgraded cluster derives it from its first tenant.
- **Fix:** the `cluster` file names the directory that it was written in, so a copy knows its source, and says so in each handshake. A copy that first meets a peer on a copy turns that copy's source away for good. The ID itself stays, since a node that is restored alone must keep it.
- **Failed attempts:** at first only the copy refused. On real processes a node of the source then died, as its peer seems to have given its ID to the copy, which had run for longer. The copy now says so in its proof. Another was to order a node's directories by their age. One that was made under a fast clock would have shut out all its successors.
- **Cost:** after a restore of several nodes, an original directory or an unmarked snapshot of it is let back only after `mark-restored`.
- **Still open, with no fix possible.** Take a copy `a'` whose first peer is the source's `b`. If the source's `a` runs and `b` knows it, `a'` is turned away as a duplicate. Otherwise every byte on the disks of `a'` and `b`, and every message between them, is what it would be if `a` had died and been restored alone. There `a'` must join, or a cluster could not get a node back. The two cases differ only in processes that neither has heard from, and to wait for those is to wait for ever in the second.
  A node that the backup lacks is in the same way one that outlived a restore. Backups from before 0.4.0 name no directory. An upgraded node without tenants looks like a member that was down when the first tenant was made, and so do any number of them, since a cluster may have more nodes than they know of. A mark that they drew for themselves would shut such members out for good.
- **Tests:** `GatekeeperTest.restoredCopiesThatHaveMetKeepOutTheirSource` and `copiesThatAreRestoredOneByOneJoinTheirCluster`. `CopiedClusterTest` has one for each of the three open cases, and they are expected to fail.

**Settled in 0.5.0** by [one identity, one history](../one-identity.md). A marked copy cannot join its source, and an unmarked one is an old disk. An upgraded cluster without tenants draws a mark. `RestoreBesideTest`, `IdentityTest.anUpgradedClusterWithoutTenantsIsNotEveryOther`.
