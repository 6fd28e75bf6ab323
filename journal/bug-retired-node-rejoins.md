# A decommissioned node came back on a damaged or copied disk

- **Found by** a model testing restores.
- **It showed** as a decommissioned node that held replicas again after a start.
- **Cause:** such a disk draws a new incarnation, which the catalog took for an empty disk.
- **Fix:** a heartbeat says whether the node started without a copy of the directory that has it draining or retired. Only then does it end a retirement.
- **Cost:** an emptied node that restarts between fetching the directory and joining must be emptied again. One whose `directory` file is lost along with its log, or comes from before the decommission, still rejoins.
- **Failed attempt:** at first only an empty disk could rejoin. A model testing that showed that a restore from before a node had joined again left it out for good, with its shards down.
- **Test:** `MembershipTest.aDecommissionedNodeStaysOutOnACopyOfItsDisk` and `aNodeThatJoinedAgainIsAMemberAfterARestoreFromBeforeThat`, in `control`.
