# A cluster takes its own folder for a rival's

Open, and without a test of its own.

At 46bc4ff6, seed 7046 ends with a restore that is refused, since two clusters "both archived" the tenant. The run has one cluster, and repeats `backup set` while leaders change.

**Likely cause,** from reading the code. Each attempt claims a folder, and `BackupSet` applies whatever the setting was. If the first attempt lands after the second, the cluster goes back to the
earlier folder, and notes the later one as a rival. A deposed leader that still keeps the earlier folder would do the same. The run's log does not say which happened.

The refusal names the way out, `--cluster`. A fix would apply a setting only over the one that its caller saw.
