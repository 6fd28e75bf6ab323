# Tenants without a first snapshot were lost whole

**Found by** a model testing the archive. It made 4,000 tenants on a slow S3 and destroyed the cluster 20 seconds later.
2,276 could not be restored, although their logs were archived.

**Cause.** Only a snapshot had a tenant's seed, without which no log can be replayed. First snapshots wait in one queue.

**Fix.** From the second level the register has the seeds. A tenant that has no snapshot and was never restored is
replayed from position 0 (`Base`). If the log does not reach back that far, the restore fails as before. A snapshot that is
30 seconds overdue is listed as `backup_behind`.

**Left.** Tenants that are older than `backup set`, and restored copies, still need their first snapshot. `backup status`
and `verify` call no tenant safe before it has one. A replay from birth gets one shard unless `--partitions` is given.

**Test.** `LogAloneTest`.
