# A busy tenant pushed out its neighbours' log and changes

- **Found by** the developers, who listed it among the limits.
- **It showed** as 410 for the changes of a tenant that had one event. Its log went the same way, so it could not be recovered.
- **Cause:** a shard's tenants share one history, which dropped its oldest blocks whole.
- **Fix:** a block that is dropped first passes on each record that lies within its tenant's share, which is half the limit divided among the shard's tenants. What was passed on is sifted again, a few blocks at a time, whenever half the limit has gone by. This was earlier thought to need [history files](../history-files.md), but the blocks that a set-aside tenant keeps already did most of it. No format changes.
- **Cost:** the history, and its part of each checkpoint, can be up to twice as large. A block with a quiet tenant's record is read once more when it is dropped.
- **Test:** `RecoveryGapsTest.aBusyNeighbourLeavesAQuietTenantItsChanges` and `HistoryTest.eachTenantKeepsItsShareBesideABusyOneAndTheRestIsDropped`.
