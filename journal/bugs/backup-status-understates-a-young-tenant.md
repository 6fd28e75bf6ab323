# `backup status` understated how far back a young tenant goes

- **Found by** a model that tried 0.5.1 as a new user.
- **It showed** as `ARCHIVED FROM` 17 for a tenant that was made after `backup set`, while `restore --to 5` worked. An operator would have given up on a position that was there.
- **Cause:** the field was the oldest snapshot's position. A restore can also replay a tenant's log from its creation.
- **Fix:** it is 1 if the tenant was born empty, its archived log is unbroken from there, and its oldest snapshot began after the folder's bound on pruning. That bound never falls, so raising `--keep` promises nothing
  that has gone. The reply carries this from level 3.
- **Rejected:** reading each tenant's first log object, since a status of 100,000 tenants must stay cheap. And keeping all log while any first snapshot is young, which would hold every purge back.
- **What it assumes:** nothing dates a tenant's creation, so its first snapshot stands in for that. The bound leads the pruning by at least two hours. If the log was archived for longer than that while no snapshot
  could be, the field stays at 1 for the difference, a week later, and a restore there is refused with the true position. With a `--keep` of under two hours it names the oldest snapshot, as before.
- **Test:** `ArchivedFromTest` restores to the position that the status names, and demands a refusal of the one before.
