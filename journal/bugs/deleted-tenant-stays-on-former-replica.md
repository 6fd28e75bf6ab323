# A deleted tenant stayed on a former replica

- **Found by** a model testing erasure and deletion.
- **It showed** when a shard's leader was killed within a second of a deletion. A node that had given up the shard kept the tenant in its log.
- **Cause:** the duty to have all nodes rewrite their files lay only in that leader's memory.
- **Fix:** each node saves a digest of the ended tenants with its last rewrite, and rewrites when the directory's differs and its own replicas have freed them. No leader takes part. At level 1 the leader also sends its wave, for nodes of 0.5.0.
- **Rejected:** pending rewrites in the catalog would need a new change, and somebody to end them.
- **Cost:** one rewrite after the upgrade, in a cluster that has ever deleted or recovered a tenant.
- **Test:** `PurgedToTest.aDeletedTenantLeavesFormerReplicasWheneverTheNodesDie`.
