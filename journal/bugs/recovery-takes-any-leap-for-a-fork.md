# A recovery took any leap for a fork

**Found by** a model testing recoveries beside moving homes, on real nodes.

**How it showed.** After a second cold restore, `tenant recover` asked for `--yes` and kept the old records, although nothing was lost.

**Cause.** A home that moves to a shard which once had a loss leaps. If the archive's snapshot was in a later era than the end of the
restored home's log, `ArchivedTenant.continues` took that for another history.

**Fix.** A snapshot lists the positions that its home has leapt over, so the recovery looks whether that end is among them. There is no cost.

**Test.** `LeapBeforeSnapshotTest`, whose leap comes from a restore of current copies. Three tests in `ColdRestoreTest` and
`LateArchiveTest` had got their refusal or kept copy from this bug. They now restore copies with a link that the archived history lacks.
