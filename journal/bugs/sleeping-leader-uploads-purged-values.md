# A leader that had slept uploaded purged values

- **Found by** a review of purges.
- **It showed** in a simulated pause of five hours. Values that had been pruned were in the archive again, in an object with a new date.
- **Cause:** a leader shipped its log on its own belief that it led.
- **Fix:** one that has shipped nothing for 20 seconds first asks a quorum.
- **Rejected:** asking before every upload, since the last node of a dying cluster must still save its records.
- **Left:** [a request that is already on its way](../archive-limits.md).
- **Cost:** one round of messages after a pause or an outage.
- **Test:** `PurgeTest.aLeaderThatSleptUntilThePurgeUploadsNothing`.
