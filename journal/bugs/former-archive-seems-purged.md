# `archive_purged_to` ignored an archive at a former URL

- **Found by** a review of purges.
- **It showed** after `backup set` with a new URL: the field passed an erasure whose values the old archive had.
- **Cause:** the catalog knew only the present archive.
- **Fix:** from level 2 it lists the former ones. Each holds the field back until its folder is seen to be gone, or `--abandon` says so, and `purge_waiting` names it. The same list lets any control leader mark an abandoned archive that returns.
- **Cost:** a listing of each former archive every 10 seconds, also of one that never returns. A deleted directory looks unmounted, and needs `--abandon`.
- **Test:** `PurgedToTest.soDoesOneAtAFormerUrl`, `LeftArchiveTest.soItIsAfterEveryNodeHasRestarted`.
