# Clocks that went back made the archive seem purged

**Found** by seed 26750 at `00710be5`. `archive_purged_to` passed an erasure while a log object still had its values.

**Cause.** The home dated a purge by the agreed clock, and took the values as gone once everything in the archive was dated later. All clocks had gone back by 3.7 hours after the object was
written, so it was dated after the purge. This was the third bug in [reporting pruning by dates](../seeds-with-purges.md).

**Fix.** No clock dates a purge now. The date in an object's name is only a label:

1. The control leader's survey learns which erasures are purged or shipped, so that the archive gets no more of their values.
2. A pass that begins after that lists the log and those tenants' snapshots, and adds the snapshots under way. It tells each home the earliest and the latest date.
3. An erasure takes the lowest latest date that it has heard. No object with its values has a later one, whatever the clocks did.
4. It is gone when a listing's earliest date is above that.

While an erasure waits, a pass runs at least every half hour, as it already did in a cluster with many tenants. So the field can rise half an hour later than before. No stored format changed.

| Rejected | Why |
|---|---|
| Dates that never fall, kept by each shard | Former homes and the control group date objects too, and a leader can upload one and die before it commits the date |
| Positions | A log object's name has none, and a week has 120,000 objects for each shard |
| Each shard's count of objects | Every former home must be asked, and the empty object that keeps a number looks like the one that it replaced |

As before, the rule does not cover an upload by a deposed leader that arrives after the first listing.

The test is `PurgeTest.clocksThatGoBackDoNotMakeTheArchiveSeemPurged`. Its cases for the log and for snapshots both failed before the fix.
