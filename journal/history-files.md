# Where history is kept

## Problem

In 0.2.0 a shard kept its tenants' logs and changes in shared blocks, which every checkpoint copied
([log-and-changes.md](log-and-changes.md)). A neighbour's burst wiped a quiet tenant's history in 8 seconds, a purge would have had to
rewrite it on the loop, and up to 128 MB went through the loop for each checkpoint and each start. Appending was not free either: each
part of a mixed batch, about two events, was copied twice, updated two hash maps by tenant, and helped fill 256 KiB arrays that then died
in the old generation.

## Options

Only the last was built; the others were weighed by arithmetic.

| Option | For | Against |
|---|---|---|
| Keep the blocks, and compact them by tenant | Small change | Checkpoints and restarts still carry all of it |
| Read history from the Raft log | No second copy | The log could not be trimmed, and has no changes |
| A file for each tenant, appended to as events come | Purging is deleting | A request touches 700 tenants: as many writes |
| A tail in memory for each tenant, and files for each tenant at a checkpoint. This was the plan | Purging is deleting | Each append misses the cache on the tenant's tail. Small tenants' tails, which are half of the traffic, stay in the heap and in every checkpoint |
| **One tail for each feed of a shard, sorted by tenant into a shared file off the loop** | An append writes the ends of two reused arrays | Retention and purges must write files again |

## Decisions

- **Checkpoints name the files, and a fetch inlines them.** An attached file's frames are ordinary chunks, so the sender streams them before
  the checkpoint's own, and the receiver restores them as it does 0.2.0's. That needed no new message, and replicas need not agree on files. We
  considered writing a self-contained checkpoint for each fetch, but a nearly full disk could then serve none.
- **Two rules of retention, not one.** The plan was that the tenant who uses most loses its oldest. But idle tenants then keep their shares for
  ever, so with 800 tenants on a shard a busy one would have 1,250 events: 30 ms of the largest tenant's traffic, which no mirror could follow.
  So the shard keeps its newest roomful as before, and an equal share for each tenant besides. That can double the disk.
- **Effective entries are a second copy.** Thinning the log as it ages would write less in a backfill, but every read of effective entries would
  then scan ten times as much. A run of effective events is a record in the log's own format.
- **A record is a piece of a batch,** not the batch, so that no effects wait in memory or in a checkpoint for a batch's end. Replicas cut
  pieces where they pause, so a replay for `tenant recover` trims the first record that it gets.
- **The sender and the time are a mark among the events,** 15 bytes that cursors pass over. Joining batches, mixed batches, epochs and lanes then
  carry it unchanged. A field of the batch would have needed runs, since a gateway joins requests. The cluster's admin key is shown as `admin`,
  since a person may have chosen it and an ID is part of its hash.
- **Files are synced when written.** Syncing only those that a checkpoint names would spare the disk, but a failed sync would find the
  bytes gone from memory.
- **A damaged file makes the replica fetch again,** as a damaged checkpoint does at a start. Dropping that history instead would spread the
  hole to every replica that later fetched from it. The price: a shard whose three replicas each have a damaged file of history does not start.

## What it costs

| Measure | Result |
|---|---|
| Field traffic at 50,000 events a second on three nodes, 1,316 samples of one node's Java code | 2.4% on the loop, of which appending is about half, and 2.6% on the disk threads |
| Field traffic at 200,000 a second, three runs each just before and after the change | 24.1 and 23.8 µs an event, with ranges of 20 to 30. Both were overloaded, so this shows only that nothing large changed |
| A one-shard backfill on 8 cores, where every event is in all three feeds | Writing through the page cache took 8.7% of the CPU, against about 1% in 0.2.0 |
| Writing and syncing files of 1 MiB by themselves | 0.85 ms of CPU for each in frames of 32 KiB, 0.67 in one write, and 0.28 with direct I/O |

So a file is now put together in memory and written past the page cache. In two pairs of backfills on another, busy machine, that saved 1.0 and 1.6 of
22 seconds of system time, which is under 1% of all CPU there. It was not measured again where it had been 8.7%. Pauses of the collector were not measured.

## What went wrong

- Retention first ran after every fourth file. A replica that catches up fast writes one large file while the last is syncing, so it kept 15 times
  its room in a test. It now counts bytes.
- Removing the scratch file's code also removed its deletion at the start, which would have left 0.2.0's values on disk for good.

## Following many tenants

`POST /v1/changes` asks each shard which of its tenants have news, again and again, with pauses of 10 ms that grow to 200. Holding the call
open at the shard looked cheaper, but a caller asks a second replica about the leader every 150 ms while a call is open, and calls to other shards
would be left open whenever one answered. With pauses of 200 ms, 2,400 idle tenants cost 0.03 and 0.05 of a core in two runs, too near the goal
of 0.05, so pauses now grow with the number of tenants. That gave 0.02 in both of two runs.

## Reverting

`revert` is a client of the effective log, so the nodes have no new op. An automatic block that bad links cause holds an identifier's good links too,
and the retry after its unblock links them "newly". Retracting those would cut pairs from before the range, so a retry after a block in the range is
spared, unless the range itself held or linked the pair. A plain link that does the same cannot be told from a wrong one, and is retracted.
