# A power loss during a purge destroyed later changes

- **Found by** a model testing operations.
- **How it showed.** All nodes lost power while they purged a cold file. Changes from after the erasure were then gone on every replica, and readers got 410.
- **Cause.** The run that had the erasure was rewritten in place, and a torn one fails its checksum.
- **Fix.** A file with such a run is copied without what is barred, and then deleted. Only whole runs are zeroed in place.
- **Cost.** A purge copies one file of each feed for each tenant, and needs room for it.
- **Tests.** `ColdHistoryTest.aPurgeOverwritesNothingThatItKeeps`.
