# A node without log files deleted its checkpoints

**Found by** a model testing disks. With `log-*` removed on every replica, each node deleted its sound checkpoints as it started, and
`accept-loss` had nothing to reopen from.

**Cause.** No log at all counted as a sound log, in which a checkpoint without a record is an unfinished fetch.

**Fix.** A node writes its first segment before any fetch, so checkpoints beside no segment are kept, as those of a damaged log are.

**Test.** `DiskEvidenceTest.checkpointsOutliveAMissingLog`.
