# A restored tenant was unknown for a moment

- **Found by** a model testing restores on real nodes, in 3 of 3 runs.
- **It showed** when a tenant was recovered after a backup, and its home and the control group were restored from that backup. For about a second, writes through nodes that had kept their data got 404 `unknown_tenant`. A client may give such a write up instead of sending it again.
- **Cause:** those nodes still addressed the successor, which the restore had erased, and passed on one shard's word that it had no such tenant.
- **The same mistake nearby:** a tenant whose home had moved since the backup was unknown in the same way.
- **Fix:** a tenant that has moved or been recovered is unknown only if no shard has a home of it or of a former tenant, and the node's directory still leads to the shard that said so. Otherwise the answer is 503.
- **Cost:** each such 404 asks every shard, and is a 503 while one is silent.
- **Tests:** `LateSuccessorTest.aRestoredTenantIsNeverUnknownToNodesThatKeptTheirData` and `RestoredRecoveryTest.aTenantWhoseMoveTheRestoreHasUndoneIsNeverUnknown`.
