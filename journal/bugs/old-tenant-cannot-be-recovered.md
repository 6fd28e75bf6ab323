# A tenant that had outgrown its log could only be emptied

- **Found by** the developers, who listed it among the limits.
- **It showed** as a refusal from `tenant recover` for a tenant that was set aside after its first events had expired.
- **Cause:** recovery replayed the log from its start, and a shard keeps a million events.
- **Fix, for a tenant on one shard:** its records show the position just before the failing entry, so its leader sends them to the stand-in as write sets, and then the home as in a move. Giving the records a new tenant ID in place would need no room, but a replica under a corrected release would have run the failing entry first.
- **Cost:** `log` and `changes` before that position are gone, and the shard holds the tenant twice for a while.
- **Fix, for a spread tenant whose slices agree:** each slice is copied on its own shard, gets the write sets that the home still owed it, and the home follows. The result is exact.
- **Fix, when they disagree:** `--salvage` turns every shard's records back into events, newest shard first, and leaves out of an older profile the members that a newer one has. What they lack of [the end of the old log](salvage-judges-log-anew.md) follows.
  Mending the records in place would have kept the IDs, but two histories can share handles and ages, and a profile's holds must match pairs on other shards. Events need none of that to be right.
  Without the rule about members, a device that had changed hands joined its seller and its buyer. On six real nodes of which three went back 2,000 events, 40,325 of 40,339 profiles came back as they were, or 39,738 if the home went back too, and none joined strangers.
- **Cost of a salvage:** new IDs and forgotten event IDs. It must be asked for, since it is not exact.
- **What no fix can bring back.** A merge deletes a profile on one slice and writes its links on another. If only the first slice has that epoch, those links are on no disk, however old they are. The home's changes name the members that moved, but not which were linked with which. Links made up from that would outlast the retraction of the true ones, and so keep strangers merged. A link that the log's end repeats does come back.
- **Tests:** `FailingEntryTest.aWholeTenantWhoseLogHasExpiredKeepsItsProfilesAndRetractions`, `RecoveryGapsTest`, `SpreadRecoveryTest` and `SalvageTest`, whose `anOldLinkOutlivesALostMerge` and `aProfileThatNoLostEntryTouchedKeepsItsId` are expected to fail. The test that demanded a refusal for any spread tenant now demands it in `SalvageTest`, for one whose shards disagree.

**Settled in 0.5.0** by [the archive](../exact-prefix.md), with the same IDs and every old link (`ArchiveRecoveryTest`). Without one no fix is possible, for the reason above, so the case is in the fault model and `status` warns of it.
