# A wrong clock hid the archived log from a restore

**Found** by the simulator, as soon as its ordinary seeds had an archive. Of about 800 restored copies, a dozen stopped at a gap that the archive did not have, in runs with clock jumps.

**Cause.** A restore fetched only the log objects dated from an hour before its snapshot. A node goes by its own clock when its peers do not agree, so a snapshot could be dated
hours after the log that followed it. If every later object was skipped, the restore ended at the snapshot and reported success, while `backup status` showed the whole log as archived.

**Fix.** A manifest says how many objects each shard had written before the snapshot began, and a restore reads all from those numbers on. The control leader has the numbers from its survey of the shards, and a stale one only costs reading.
Dates still add objects, since a shard that has gone back gives some numbers out again. So the harm now needs an accepted loss and a wrong clock between two snapshots.

| Rejected | Why |
|---|---|
| Dating only by an agreed clock | Clocks can disagree for days, and all can be wrong alike |
| Reading each shard from its first object with a late enough date, which was [the first fix](clock-hides-archived-log.md) | It misses objects that are dated too early just after the snapshot |
| Reading every object | A week's log, where a day's is needed |

Pruning still goes by dates, but only by an agreed clock, and never inside `--keep`. `MisdatedArchiveTest` has the cases.

**Settled later: numbers are never given out twice, and dates select nothing.** A shard that may have gone back marks its count as in doubt, and its leader lists the
shard's objects once before it writes the next. When pruning would take a shard's last object, it leaves an empty one with the same number.

| Rejected | Why |
|---|---|
| The shard's generation or era in the number | A generation also rises with every 16 million entries, and a leap's era starts from a clock. Every jump would also have to be told from a missing object |
| Listing at every change of leader | A week has 120,000 objects, and the archive would wait for the list after each failover |

The first test passed without the fix, since every tenant gets a new snapshot soon after a loss. The harm shows while that snapshot is not yet whole, so the test takes it away.
