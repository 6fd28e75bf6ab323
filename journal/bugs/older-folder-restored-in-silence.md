# A restore went back to an older folder in silence, and could not get past a damaged snapshot

**Found by** a model testing the archive. A cluster was lost just after its second `backup set`, and `restore --all`
served 200 tenants as they were at `backup off`. An idle tenant with three equal snapshots could not be restored at all
when the newest was damaged, since `--from` chooses by position.

**Cause.** `Origin` took the first snapshot that it met, and noted neither what it had passed over nor what else there was.

**Fix.** `SnapshotSearch` says both. A later folder that has the tenant but no usable snapshot, or a log but no register,
stops a restore until `--yes`. So does a folder that its cluster left, which only its keys had guarded. A damaged snapshot
gives way to another at the same position, and with `--yes` to any earlier one.

**Cost.** Where there is a choice, the snapshot is read twice. A cluster that is lost just after `backup set` needs
`--yes` even if it took no write in between: the archive cannot show that.

**Test.** `SuccessiveFoldersTest`.
