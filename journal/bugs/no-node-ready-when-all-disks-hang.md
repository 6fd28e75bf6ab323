# No node was ready while all disks hung

- **Found by** a model testing the fixes for failed disks.
- **It showed** when shared storage hung: every node failed `/readyz`, though lookups worked.
- **Cause:** a node with a failed disk was never ready, even with no better one for a balancer to choose.
- **Fix:** it steps back only while the control leader reports some node as up.
- **Cost:** without a control leader, such a node stays ready while one of its shards is led.
- **Test:** `FailedDiskTest.nodesStayReadyWhileEveryDiskHangs`.
