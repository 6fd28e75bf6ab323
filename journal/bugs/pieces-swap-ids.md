# A restored copy gave one person another's ID

**Found** by the simulator, in 1 of about 3,500 restored copies. A block had cut a profile into six. In the copy, four of the new pieces had each other's IDs.

**Cause.** Pieces got their IDs in the order in which they were found, and that depends on how the profile is stored. Replicas store it alike, but a replay has its giant line elsewhere than a busy spread tenant had.
It was known that the order of a profile's members could differ for that reason, and not that IDs followed from it. `tenant recover` from the log or the archive had the same fault.

**Fix.** A split into three or more reserves an ID for each piece, in the order of the ages of their oldest loose ends. Every piece has a loose end, so that takes no pass over the piece that stays. `PieceIdsTest` runs one log with two giant lines.

Entries of the first three editions keep their order, since their results may not change. An archive has no such entries, but `tenant recover` can replay them.

**Old logs.** The giant line's moves were never in a tenant's log, so no replay can find the old order. If the line was ever set, a log that begins in an earlier edition now comes after the records and the archive.
When only that log is left, the operator must agree, and the replay begins with a gap past all the old IDs. An old ID then gets 404, and never a stranger. `OldSplitsRecoveryTest` has both cases. It checks which source is taken: eight random logs of the second edition gave no swap, so the fault there is known only by reasoning.

| Rejected | Why |
|---|---|
| Never replaying such a log | It may be the only copy of the events |
| A new seed for the copy | Erasures are archived under the tenant's hash key |
| New IDs only for the pieces of such splits | The rules would need a second counter for ever, for one rare recovery |
