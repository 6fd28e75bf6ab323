# A cold restore leaves out newer nodes that start late (open)

- **Found by** a model running drills on real nodes.
- **It shows** when nodes joined after the copies, and start over 5 seconds after the restored ones. Their tenants and writes stay in the old cluster.
- **Two histories.** A, B and C are copied at *t*, and later put back and marked on rebooted machines. In one history the cluster never grew. In the other D, E and F joined after *t*, took a write *x*, and
  are not yet started. A, B and C have the same disks, seeds and messages. They must serve in the first, and wait for *x* in the second. Any finite wait fails the second, and an endless one the first.
- **With an archive** the histories differ. The census then sets aside each tenant of which the archive has more, and its recovery brings *x* back.
- **Rejected:** letting late nodes in. The restored cluster has by then answered without *x*, and may have taken writes after that answer.
- **Test:** `GrownClusterLossTest.aRestoreWaitsForNodesThatJoinedAfterItsCopies` is expected to fail.
