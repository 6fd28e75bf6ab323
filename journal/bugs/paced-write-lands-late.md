# A write that waited for a slow replica was saved after its 503

- **Found by** a model testing the fix for [endless rebuilds](busy-rebuild-never-ends.md), which caused it.
- **How it showed.** One of three nodes had a sixth of its time, beside 40 writers of large batches of unlinks. Some that got 503 were absent 12 seconds later, and saved afterwards.
  Meanwhile a quiet tenant got 429 for every link, and a quiet spread one 503 for a quarter of its reads.
- **Cause.** The leader delayed each entry by 2 seconds, and only links were refused. So the queue before the log grew, and it has no deadline. The refusals took no account of who had written.
  Release 0.5.0 had the same delay when both followers were slow.
- **Fix.** A shard's entries are no longer delayed at all. It keeps its pace by refusing, those tenants first that have lately written most (`PaceShares`). That includes batches of over 4 KiB without links,
  and spread tenants that have only a slice there. Only the control group's entries are still delayed.
- **Rejected:** checking deadlines after the delay. Spread tenants need several entries for each write, and their reads wait for those too.
- **Cost.** Bulk retractions can get 429 meanwhile. The leader looks up the shard's group twice more for each queued write.
- **Test.** `PacedShardTest`.
