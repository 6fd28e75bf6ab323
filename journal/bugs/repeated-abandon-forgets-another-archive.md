# A repeated `--abandon` gave up another archive too

- **Found by** a model testing the fixes to backups.
- **It showed** as `archive_purged_to` passing while an earlier archive had the values. No release had this cause.
- **Cause:** a repeat has no present archive to leave, and so meant all former ones.
- **Fix:** it spares those whose folder can still be seen.
- **Cost:** a listing of each.
- **Test:** `PurgedToTest.soDoesOneAtAFormerUrl`.
