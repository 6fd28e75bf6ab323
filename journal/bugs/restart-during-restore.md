# A restart during a restore needed `accept-loss`

**Found by** a model testing disks. Three copies were restored, and restarted after one had reopened a shard and before the others had
fetched its checkpoint. The shard then reported two old disks.

**Cause.** The reopened replica releases the others only in memory, and was no copy any more.

**Fix.** A replica whose log still ends at its reopening counts with the copies, and the shard reopens once more, with all three present.
Saving the release was rejected: it would also admit a disk that goes back after the other two have committed writes.

**Tests.** `DoubtTest.aRestoreThatIsInterruptedNeedsNoOperator` and `aRestoreThatIsSlowToCopyReopensOnce`.
