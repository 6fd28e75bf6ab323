# A node without a catalog answered for its cluster

- **Found by** a model testing disks.
- **It showed** on an empty directory whose seed was silent. `usage` listed no tenant and exited with 0, and valid calls got a final 409 that said to finalize.
- **Cause:** several calls took an empty catalog for an empty cluster, and an unknown level for an old one.
- **Fix:** one check before all of them answers 503, until the node has had a catalog at the level that it has heard of. Probes, metrics, `GET /v1/key` and the calls under `/v1/cluster` stay open, for recovery.
- **Tests:** `UnjoinedNodeTest`.
