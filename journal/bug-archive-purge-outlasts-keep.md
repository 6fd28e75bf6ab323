# The archive is purged later than `--keep`

**Open.** `archive_purged_to` should follow `purged_to` within `--keep`. It takes up to 26 hours more.

A restore to the start of the window needs the last snapshot before it, which may be a day older, and the log since. Log objects hold many tenants, so the oldest such snapshot decides for all.
The margin for wrong clocks and the gap between passes add the rest.

| Option | Why it is not built |
|---|---|
| Pruning at `--keep` | Restores would no longer reach as far back as `--keep` promises |
| A snapshot of every tenant after each purge | That is up to 24 times as many snapshots |
| Dating an erasure by when the archive got it, and not by its purge | It would close the gap from about 28 `purge_after_hours` up, so for the default. But a former home may ship its records late, and nothing replicated says when. A date that is too early would call values gone that are not |

So the field errs on the safe side. The third option is the one to build, with a date from every shard of a wave. The test is `PurgeTest.theArchiveTakesNoLongerThanItsKeep`.
