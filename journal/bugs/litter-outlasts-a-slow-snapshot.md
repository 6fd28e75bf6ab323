# An unfinished snapshot held the archive's purge for hours

- **Found by** simulator seed 71003537, among the 20,000 for release 0.6.0.
- **It showed** as an `archive_purged_to` that stayed at 0. The figure was true: parts of an unfinished snapshot, which could hold the erased values, were still in the archive.
- **Cause:** such parts go after a day, or once a snapshot with a later date has left the window. Here slow clocks had dated the tenant's only finished snapshot 15 hours before them.
  The tenant was idle, so nothing asked for another until that one was a day old. With a `--keep` of a day or more, the day comes first, and nothing is late.
- **Fix:** parts that are older than the time between snapshots, and have no later snapshot, bring one on.
- **Rejected:** deleting them at once. An earlier control leader may still be finishing that snapshot.
- **Test:** `BackupScheduleTest.anIdleTenantsLitterGoesThoughItIsDatedAfterItsSnapshot`.
