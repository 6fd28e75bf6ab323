# `backup off` made the archive seem purged

- **Found by** a model testing purges under faults.
- **It showed** after `backup off` and `backup set` at the same URL: `archive_purged_to` had passed values in the earlier folder.
- **Cause:** no archive counted as an empty one, and the field never fell.
- **Fix:** from level 2 the setting remembers that an archive was left, and the field stands still until `backup set` or `backup off --abandon`. The field is also tied to its folder. With a new one it is 0 until a listing shows that no earlier folder has the tenant.
- **Cost:** the field is 0 for up to half an hour after `upgrade finalize` or a new folder. An archive at a former URL still does not count: the cluster would have to remember it, and could not tell one that is deleted from one that is unmounted.
- **Test:** `PurgedToTest.anArchiveThatWasTurnedOffStillCounts`. `soDoesOneAtAFormerUrl` is expected to fail.
