# A decommissioned node came back on a damaged or copied disk

- **Found by** a model testing restores.
- **It showed** as a decommissioned node that held replicas again after a start.
- **Cause:** such a disk draws a new incarnation, which the catalog took for an empty disk.
- **Fix:** the directory records the version at which a node was retired, and a heartbeat gives the version that the node started with. A retirement ends only for a node that started with no entry of its own, or with a later one that has it active.
- **Cost:** [a hang](restarted-newcomer-never-joins.md), since fixed. A disk that has lost its `directory` file along with its log counts as empty.
- **Failed attempt:** at first only an empty disk could rejoin. A model testing that showed that a restore from before a node had joined again left it out for good, with its shards down. The next fix asked only whether the disk knew of the decommission, which a backup from before it does not.
- **Test:** `MembershipTest.aDecommissionedNodeStaysOutOnACopyOfItsDisk`, `aDecommissionedNodeStaysOutOnABackupFromBeforeThat` and `aNodeThatJoinedAgainIsAMemberAfterARestoreFromBeforeThat`, in `control`.
