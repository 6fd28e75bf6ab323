# Where history will be kept

A decision for the work on purges, retention and restarts. It is reasoned from the code, and not yet built or measured.

## Problem

A shard keeps its tenants' logs and changes in shared blocks, and every checkpoint copies all of them. So a busy tenant
pushes out its neighbours, a purge would rewrite every block, and a restart reads history before it serves.

## Options

| Option | For | Against |
|---|---|---|
| Keep the blocks, and compact them by tenant | Small change | Checkpoints and restarts still carry all of it |
| Read history from the Raft log | No second copy | The log could not be trimmed, mixes tenants, and has no changes |
| Append to a file for each tenant as events come | Purging is deleting | A request touches 700 tenants: as many writes, open files and syncs |
| **Gather in memory, and write each tenant's segments at a checkpoint** | Nothing on the write path | A replica that fetches a checkpoint must fetch segments too |

## The design

- A tenant has three streams: its whole log, its effective entries, and its changes. Each is a row of immutable segments,
  named by tenant, stream and range of positions, and a tail.
- A checkpoint holds the tails and the list of segments with their checksums. A tail becomes a segment when it passes a
  fixed size, so a small tenant has no file at all. Segments are synced before the checkpoint that lists them, and deleted
  after the one that drops them.
- What lies between checkpoints is made again by replay, so history needs no syncs of its own.
- Segments are cut by position and size alone, so every replica has the same ones, and can fetch a missing or damaged one
  from any other.
- When a shard is over its room, the tenant that uses most loses its oldest segment. A purge drops whole segments and the
  start of the tail, through the erasure.
- A home that moves leaves its segments, as it leaves its blocks today. A lane would keep the segments of the batches that
  it saved.

The blocks of 0.2.0's checkpoints are read once, into tails.

This was not built. [Cold files](cold-history.md) took its place.
