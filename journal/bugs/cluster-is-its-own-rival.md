# A cluster takes its own folder for a rival's

At 46bc4ff6, seed 7046 ends with a restore that is refused, since two clusters "both archived" the tenant. The run has one cluster, and repeats `backup set` while leaders change.

**Likely cause,** from reading the code. Each attempt claims a folder, and `BackupSet` applies whatever the setting was. If the first attempt lands after the second, the cluster goes back to the
earlier folder, and notes the later one as a rival. A deposed leader that still keeps the earlier folder would do the same. The run's log does not say which happened.

The refusal names the way out, `--cluster`. A fix would apply a setting only over the one that its caller saw.

**Settled in 0.5.0** in that way. `BackupSettingTest.oneThatLandsLateDoesNotMakeTheClusterItsOwnRival` pauses the node of the first attempt, and got the same refusal. An attempt that loses now begins again, and so
adopts the winner's folder. Its own claim stays behind, empty, which no restore or purge minds. Repeated attempts thus never change the folder, so a deposed leader has no earlier one to keep either.
A restore that gives a cluster its archive to read had the same flaw, and could have undone a `backup set` that ran beside it.
