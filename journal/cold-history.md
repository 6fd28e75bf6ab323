# Keeping changes for a day

## Problem

A shard kept 64 MB of changes, which a busy one makes in minutes. A reader that was down for longer got 410, and the merges in between were lost to it.
The limit could not simply rise, since every checkpoint writes all of a shard's history and every start reads it.

## Options

These were weighed by arithmetic. Only the last was built.

| Option | Against |
|---|---|
| Raise the limit | 10 GB of changes in each checkpoint |
| Read the archive | It has events and no changes, and it is optional |
| Files that checkpoints list, the same on every replica ([the earlier plan](history-files.md)) | A rebuild must fetch them before it counts. The smallest disk sets the limit for all, and each eviction must go through the log |
| **Files of each node's own, that no checkpoint knows** | Replicas may keep different amounts, so `changes_from` can move with the leader |

## The design

The blocks stay as they were. Once half their limit is unfiled, the oldest 16 MB are sorted by tenant and written to a file. That is 32 MB before they are dropped, so no checkpoint waits for a file,
and a crash in between only repeats the work. If the disk lags, blocks are held up to twice the limit. A cluster with few changes has no files at all.

A file is a list of *runs*, each of which says "this is all of tenant T's changes after A and through B". That is true whoever wrote it. So a new replica can take runs from any member,
a damaged one is fetched again, and a missing one is a gap that readers hear of as 410.

Sorting matters to a reader who is far behind. In a shard of 120 equal tenants, it would otherwise read 120 bytes for each that it wants.

What must go for a reason other than age is *barred*: a position for each tenant, which checkpoints hold. A purge overwrites the barred runs in place. Rewriting their files would copy
every neighbour's day, since a tenant has a run in nearly each.

Runs of positions that a shard has since lost, or of a lost tenant with the same number, are recognised by the leap or the seed. The tenant's other runs on that node are dropped with them.

## Measured

Field traffic ran for 85 seconds at 200,000 events a second on three nodes of two cores, with no reader. In a CPU profile, the cold store and the feed's news took 0.35% of the nodes' time.
Of that, 0.21% was looking for work every 200 ms, which is now every 500. Each node wrote three files, about a third of its lasting rate, so the lasting share should be near 0.6%.
No builds were compared, since runs on this machine differ by far more than that.

## Not covered

The simulator's seeds never fill a block, so they make no cold files. `ColdHistoryTest` covers kills, damage, rebuilds, purges and floods on simulated time.

Its reader first took the node's "over your share" for a failure. It now asks again, as the HTTP server does, and checks the same positions. `LostColdFilesTest` makes a shard lose changes that were already filed.
