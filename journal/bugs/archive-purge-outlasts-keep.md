# The archive is purged later than `--keep`

**Open for `purge_after_hours` under 60.** `archive_purged_to` should follow `purged_to` within `--keep`. It takes up to 26 hours more.

A restore to the start of the window needs the last snapshot before it, which may be a day older, and the log since. Log objects hold many tenants, so the oldest such snapshot decides for all.
The margin for wrong clocks and the gap between passes add the rest.

| Option | Why it was not built at first |
|---|---|
| Pruning at `--keep` | Restores would no longer reach as far back as `--keep` promises |
| A snapshot of every tenant after each purge | That is up to 24 times as many snapshots |
| Dating an erasure by when the archive got it, and not by its purge | It would close the gap from about 28 `purge_after_hours` up, so for the default. But a former home may ship its records late, and nothing replicated says when. A date that is too early would call values gone that are not |

So the field errs on the safe side. The third option is the one to build, with a date from every shard of a wave. The test is `PurgeTest.theArchiveTakesNoLongerThanItsKeep`.

## The third option, built

Halfway through an erasure's hours, the home's leader checks that its retracted pairs are concealed, that no kept copy exists, and that the home and each former home have shipped their parts of the log. Their archive marks do say
that much. It commits that moment, with the archive's folder, and the purge later uses it in place of its own date. By default that is 84 hours earlier, which more than covers the 26.

- A new folder gets the log anew, so a date counts only for the folder that it names.
- It is halfway, and not at once, because a leader that was paused can upload its records a second time, under a later date. One that does so over half the hours late, or a former home that goes back that far, would make the field early by its excess.
- Whenever the check fails, as while the archive is down, the purge's own date stands.

`PurgeTest.withTheUsualHoursItTakesNoLonger` covers it. The first test, with 0 hours, still fails. At `--keep` after such a purge, a restore to the window's start needs a snapshot of every tenant from the seconds between
the erasure and the purge. Only the second option, or rewriting a day of log objects for each purge, would give that.

A last look before 0.5.0 found no cheaper way, so it stays open for short hours.

Since then, [thinning](set-aside-tenant-stops-pruning.md) can rewrite log objects. It is not used here: hourly purges would pull a day of the whole cluster's log through one node each hour,
and the erasing tenant would still need a snapshot between each erasure and its purge.
