# A tenant that had outgrown its log could only be emptied

- **Found by** the developers, who listed it among the limits.
- **It showed** as a refusal from `tenant recover` for a tenant that was set aside after its first events had expired.
- **Cause:** recovery replayed the log from its start, and a shard keeps a million events.
- **Fix, for a tenant on one shard:** its records show the position just before the failing entry, so its leader sends them to the stand-in as write sets, and then the home as in a move. Giving the records a new tenant ID in place would need no room, but a replica under a corrected release would have run the failing entry first.
- **Cost:** `log` and `changes` before that position are gone, and the shard holds the tenant twice for a while.
- **Still open, for a spread tenant.** When its shards have gone back to different moments, no exact recovery exists. A merge deletes a profile on one slice and writes its links on another. If only the first slice has that epoch, those links are on no disk, however old they are.
  A salvage of what is left was designed and not built. It would give new IDs, could not keep held pairs without judging them again, and would have to leave out every identifier that two slices give to different profiles. A spread tenant whose slices agree could be copied slice by slice, which was not built either.
- **Tests:** `FailingEntryTest.aWholeTenantWhoseLogHasExpiredKeepsItsProfilesAndRetractions`, and `RecoveryGapsTest.aTenantThatHasOutgrownItsLogCanBeRecovered`, whose `soCanOneThatIsSpread` is expected to fail. The test that demanded a refusal now uses a spread tenant.
