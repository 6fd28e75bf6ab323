# Getting erased values off the disks

## Problem

Removing an identifier from the tables leaves its value in the history, the last checkpoint and the node's Raft log, which mixes all
its groups, on every replica of every shard that the tenant has ever used.

## Options

| Option | Why not |
|---|---|
| Encrypt each person's data, and throw the key away | A key for each identifier is larger than the identifier, and the keys have the same problem |
| Overwrite the values in the log's segments | Replicas would have different entries under one index, and a replay would give another state |
| Wait until the log turns over | An idle node's never does, and nothing could say when |
| **Checkpoint past it, and delete** | Chosen. It costs every checkpoint on the node, so scrubs are shared and paced |

## Decisions

- **Only two things are replicated:** the home's list of unpurged erasures, one for each minute, and `purged_to`. A replica's progress is in memory.
  The home's leader polls, and a replica that has restarted or was replaced says that it has no order, and gets it again. So a leader's death needs
  no code, and a replica that was away cannot be skipped.
- **Order matters three times.** The state must be tidied before any checkpoint counts. A slice must have the erasure's write set before its
  order. History must be written again before the checkpoint, which otherwise keeps the old files.
- **A replica finishes one position before it takes the next,** or steady erasures would never let `purged_to` move.
- **A record that straddles the erasure is trimmed,** so that `after` may be the erasure's own position.
- **Results of recent requests spell held pairs.** They stay in memory for retries, but are left out of checkpoints from then on.
- **Redeliveries** put an erased value in the Raft log again, and no rule can stop that before the entry is written. A scrub every 12 hours covers it.

## How it was checked

`PurgeTest` searches raw and decoded files for each value's plain and packed forms, and an address's hash. Six steps were taken out in turn:

| Without | Caught |
|---|---|
| Writing history again | Yes |
| Waiting for an absent replica | Yes |
| Purging slices and former homes | Yes |
| Deleting the log that other groups hold | Yes |
| Leaving results out of checkpoints | Only after a test was added, in which a gateway's last request is held |
| The home forgetting its last write sets | No. In these tests later epochs have displaced them. It stays as a guard |

The simulator then found a hole, in about one purge of 150: a replica left a node, the purge passed that node by, and the shard moved back, to a log that
still had its old entries. A node now scrubs when a replica leaves. A shard that returns before that ends still finds them for those moments. Making the
returning replica wait would close that, but would let a stalled group on the node hold up the repair of another.

It also found that a disk put back from a snapshot, after the purge, brought the values back for good. A replica now carries out an order
that it replays without being asked, and scrubs after a fetch if its disk may have gone back. A snapshot from the midst of a purge
had neither, so a checkpoint now lists the orders that it does not yet meet.

And one purge in some 300 never ended: segments that follow a damaged one were deleted only while the log had two segments or more, and
a scrub leaves one.

On three real nodes, a tenant with 4 million identifiers and 265 MB of history took 18 s and 14 CPU-seconds in all. We did not measure what a scrub
does to waits under load.
