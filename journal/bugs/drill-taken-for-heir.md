# A drill's folder was restored in place of production's

- **Found by** a review of backups, and shown on real nodes by a model testing restores.
- **It showed** when a drill ran `backup set` on production's URL, and production died before its next check. `restore --all` took the drill's folder, and lacked 1,000 archived events.
- **Cause:** only a running cluster noted its rivals.
- **Fix:** a restore notes how many log objects its source folder had, and which lineages it made (`Fork`). If that folder has more later, a restore of those lineages asks for `--cluster`.
- **Rejected:** comparing the source's end with the restored position, which would ask after every deliberate `--to`. Treating the two as rivals would make a planned successor's revocations count for nothing.
- **Cost:** one more object for each restore, and a listing of the earlier log. A successor that was restored while its source still took writes needs `--cluster` until the earlier folder is deleted.
- **Test:** `ArchiveLimitsTest.aDrillThatBeganInProductionsLastSecondsIsNotTakenForItsHeir`, with `anHeirWhoseSourceArchivedNothingMoreIsTakenUnasked`.
