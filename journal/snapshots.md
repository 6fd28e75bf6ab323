# Snapshots and restores

## Problem

The only backup was a copy of a stopped cluster. An archive needs a tenant at one position while writes go on, and a way back into a cluster of another shape.
The target was 50 million identifiers at 500,000 a second each way, with no node past its `--memory`.

An earlier attempt, commit 1659e908, streamed one file through a gateway. It backed up 20 million identifiers in 30 to 111 seconds, and restored about 230,000 a second.
Its choice of content and its way of pinning were kept. Its path was not, since every byte passed one node and one client.

## What a snapshot holds

It holds a checkpoint's own bytes: each slice's scan, the home's scan, and the home's leaps, lost ranges, ID gap and digest. Nothing reads inside a record.
The fourth edition of the rules was written on the same day, and added a table and a chunk of the home. The snapshot's code did not change for them.

The earlier attempt left out the lookup table. It is now included, which makes a spread tenant's snapshot 83 bytes an identifier in place of 55. Filling the table again goes
through the home, a megabyte at a time, while lookups take the slow way. A copy that goes onto one shard drops the table, since it could not be whole with one.

## Taking one

The home pauses its writes for one round trip, as for an export, and opens a scan on itself and on each slice. Each node then cuts its own scan into objects of 4 MiB and stores them.
Whoever asked for the snapshot only polls, and writes the manifest. A scan that nobody polls for 15 seconds is closed, so no failure needs cleaning up on the nodes.

A scan lives in one node's memory, so the loss of that node starts the snapshot again. At a million identifiers a second on each node that is cheap for now.
On hundreds of nodes it will not be, and parts will have to be retaken singly and brought level by the log.

A node holds at most 16 MiB of objects, whatever the number of tenants. The uploads have a read meter of their own. With the tenants' meter, a snapshot would have used up
its tenant's share, and that tenant's reads of `changes` would have got 429 throughout. That was seen by reading, and not run.

## Loading one

| Option | Verdict |
|---|---|
| A gateway reads the objects and deals them out, as before | One node parses and sends everything |
| Any node reads an object and pushes the pieces to their shards | Each byte is read once. But index entries must not be added twice, so each slice would need a stored set of the pieces that it has |
| Each new shard's leader reads the objects that can hold its records, and keeps its share | Chosen |

The k-th object of a shard's list is its write set for epoch k. Slices already take those once and in order, and the home arrives as a moving home does. So loading added no
command and no stored state, and any step can go again to a new leader. A slice that has gone back refuses the next epoch, and the restore fails.

The price is reading. With as many shards as before, the old ranges are kept and each object is read once. From one shard onto N, every object is read N times, though on N leaders at once.
A key range for each object would not help under load, since a scan hands out a record early when a write is about to change it.

## The name

The copy is built as a stand-in, and one control entry gives it the name and the keys. The caller draws the stand-in's ID, so a repeated request does nothing, and a second restore ends the first.

A restore runs in the memory of one node. Keeping it in the catalog would let it outlive that node, but the archived log is sorted into that node's scratch file anyway, and running it again is simple.
The control leader gives up a stand-in that no node has claimed for 30 seconds. The earlier attempt listed a problem instead, and needed a command to free it.

While a stand-in waits for a name, a `PUT` of that name is refused. Otherwise an application that creates its tenant at start-up would make an empty one, and the restore would fail at its last step.

For thousands of tenants, the changes to the catalog are sent in batches, the log is read once, and one era is claimed for all.

## Lineage

A copy must keep its source's seed, since keys and IDs follow from it. So the seed no longer says which tenant this is. A tenant that was never restored has a lineage that is a hash of its seed.
That needed no migration and no change to the entry that creates a tenant. A copy gets a random one, and lists its ancestors.

## Eras

The plan was to pass the era on record by 4,096 and claim it. Two things were added.

- A leap that follows one which is ahead of the clock goes up to 65,536 further. A restored tenant is always ahead, so one power loss that the archive missed would have outrun the margin.
  A restore now passes the record by that much too. The 2^31 eras still allow some 15,000 restores of restores.
- Claims were first rounded to 4,096, so that two rivals would want the same object. Two copies of one archive then gave the same era for over an hour, where the bare clock would have told them apart.
  A claim now covers 8,192 eras, and the clock chooses one in its first half.

A store that cannot be written refuses the claim, and the restore stops. Going on by the clock would have been a weaker promise that nobody had asked for.

## Measurements

[The last section](#the-speed-of-snapshots-and-restores) has the method and the present figures. Other runs, all on three shared cores, one each:

| Identifiers | Layout | Snapshot, a second | Restore, a second | Peak of memory |
|---|---|---|---|---|
| 4 million | One shard, 3 nodes | 1,270,000 | 592,000 | 781 of 1,536 MiB |
| 10 million | The same, an earlier run | 1,030,000 | 577,000 | 1,402 of 1,500 MiB |
| 4 million | Four shards, 4 nodes | 705,000 | 366,000 | 799 of 900 MiB |
| 6 million | One shard, too little memory | | Refused | 901 of 1,000 MiB, and 701 of 800 |

One run of 50 million, on eight shards and eight nodes, took its snapshot in 85 seconds, or 593,000 a second, with a peak of 3,610 of 4,096 MiB. It left twice the expected bytes, so it
must have started again once. The planner was still moving replicas, which closes their scans. Nothing removed the first attempt's parts from a lone snapshot's place, and a failed attempt now does that itself.
The same moves broke the benchmark's export, so that run never reached its restore. Holding a replica in place while it is being uploaded is not built.

In the smaller runs the loaded tables were 3% larger than their sources. I expected loading to be slow without the scan's hints of how many records follow, which a write set may not carry. It met the target without them,
so they were not tried.

A restore onto nodes that its source had filled can be refused, since a large tenant must leave room for its neighbours, and they may have used it since. Lifting that for restores
would let a drill under `--as` starve a running cluster, so the limit stays.

## Tests

`SnapshotRestoreTest`, `ArchiveRestoreTest` and `InterruptedRestoreTest` run in simulated time. `RestoreUnderFaultsTest` moves a tenant and harms nodes while it is archived and again while it is restored,
and passed 160 seeds. No test was deleted or weakened.

## At full size

50 million identifiers in one tenant, eight shards on eight nodes of 4 GiB, on 32 cores that ran nothing else, at commit 45ddf0f7. Exports were equal in all three runs.

| Run | Snapshot | Restore | Highest peak, source and target |
|---|---|---|---|
| 1 | 52.2 s | 42.8 s | 3,643 and 3,315 MiB |
| 2 | 47.9 s | 45.6 s | 3,590 and 3,356 MiB |
| 3 | 90.9 s | 50.1 s | 3,651 and 3,322 MiB |

The third snapshot took twice as long. Its cause was not looked into; a replica's move starts a snapshot again, and the planner was still moving replicas after the fill.

## The speed of snapshots and restores

```sh
./idgraph test -pl testing/system-tests -am -Dtest=BackupBenchmark -Dsurefire.failIfNoSpecifiedTests=false \
    -Didentifiers=50000000 -Dtenants=1 -Dpartitions=8 -Dnodes=8 -Dmemory=4096
```

The benchmark fills a local cluster, and times a snapshot while one sender writes 100 events every 20 ms or so. It then kills the cluster, and times
`restore --all` into a new one. It fails unless the exports agree and every node's peak stays within `--memory`, which it takes in MiB.
All nodes and the sender shared an AMD EPYC, and the archive was a directory on the nodes' disk. The first row is three runs on 32 cores, and each other is one run on three.

| Identifiers | Layout | Snapshot, a second | Restore, a second | Archive, bytes each | Writes' p99 before and during the snapshot | Highest peak |
|---|---|---|---|---|---|---|
| 50 million | Eight shards, 8 nodes | 551,000, 960,000 and 1,046,000 | 1,006,000 to 1,177,000 | 85 | 11–41 and 62–147 ms | 3,651 of 4,096 MiB |
| 10 million | One shard, 3 nodes | 1,150,000 | 606,000 | 55 | 7 and 13 ms | 1,410 of 1,500 MiB |
| 8 million | Four shards, 4 nodes | 1,120,000 | 422,000 | 83 | 17 and 76 ms | 1,409 of 1,500 MiB |

With 3,000 tenants of 333 identifiers, the snapshots took 12 seconds and the restore 14.

Snapshots take at most a quarter of each node's protocol thread. A restore takes all that it can, so other tenants on those nodes wait longer meanwhile.
It is held to the same limit of memory as links are, so the new cluster needs a little more room than a source that was full.

With three nodes on three shared cores, `tenant recover` replayed 1.5 million links in 6.8 seconds on one shard, and 12.6 on four.
