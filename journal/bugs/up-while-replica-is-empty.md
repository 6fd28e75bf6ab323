# A node was shown as up while its replica was still empty

- **Found by** a model testing the operator's tools.
- **It showed** when a node came back with a new disk just after the rebuild of its shard had begun elsewhere. All nodes were `up`, though the shard had two copies. The manual's next replacement then stopped it until `accept-loss`.
- **Cause:** a node's health left out the replicas that were to leave it, and the target's left out those that had not arrived.
- **Fix:** a replica counts for its node until the directory no longer lists it there.
- **Cost:** such a node is `recovering` until it or the target has the copy.
- **Test:** `AlarmsTest.norIsOneWhoseEmptyReplicaIsBeingRebuiltElsewhere`.
