# A late node's broken home displaced a restored tenant

- **Found by** a model testing the operator's tools.
- **It showed** as a tenant that served its backup, and was set aside without its log once newer nodes started with their data.
- **Cause:** a restored home that has taken no write gives way to a later one, so as to lose less. It did so even if the restore had taken that one's slices, and deleted the only sound records.
- **Fix:** it gives way to a home on a shard that the directory had lost only once that home's slices agree. Such a home whose slices disagree has the restored one take its leap, and then gives way itself in place of being set aside.
- **Rejected:** letting the restored home always win would lose a sound successor's writes. Letting it win after any loss would silently drop all since the move, where a salvage keeps most.
- **Cost:** the tenant's writes wait for up to 25 seconds meanwhile, and setting a tenant aside needs the control group. The restored log gets an entry that repeats the policy.
- **Test:** `GrownClusterLossTest.aLateHomeWhoseSlicesWereRestoredLeavesTheTenantToTheRestoredOne`.
