# `restore --to` served people whose erasures were in the archived log

**Found by** a model testing the archive, by destroying the cluster just after a log object had landed.

**Cause.** The shards archive the log, and the control leader the removals, each at its own pace. A restore read only the
removals for what followed its position.

**Fix.** `LatestRemovals` looks for erasures and expiries in the log past the archived removals. If there are any, it
builds the tenant as it last was, reads its floors, and gives that stand-in up. Across a gap or a later folder it does so
whenever the tenant went on past its removals. That also covers a missing newest object of removals, and old archives.

| Rejected | Why |
|---|---|
| Running the logged erasures on the earlier state | Profiles differ there, so they would take other people. Some were also refused |
| Holding the log back until the removals are archived | A control leader's outage would then lose events |

**Cost.** Such a restore takes up to twice as long.

**Tests.** `LogAloneTest` and `HarmedArchiveTest`.
