# A decommissioned node came back on a damaged or copied disk

- **Found by** a model testing restores.
- **It showed** as a decommissioned node that held replicas again after a start.
- **Cause:** such a disk draws a new incarnation, which the catalog took for an empty disk.
- **Fix:** a heartbeat says whether the node started without a copy of the directory. Only then does it end a retirement.
- **Cost:** an emptied node that restarts between fetching the directory and joining must be emptied again. One whose `directory` file is lost along with its log still rejoins.
- **Test:** `MembershipTest.aDecommissionedNodeStaysOutOnACopyOfItsDisk`, in `control`.
