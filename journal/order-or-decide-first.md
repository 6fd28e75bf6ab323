# Order first, or ask first

## Problem

The starting design commits a spread tenant's batches to the home's log, decides them, and commits the result: two
entries an epoch. The product asks the slices first and commits once (`cross-shard-protocol.md`). Ordering first has a
possible edge: the bulk of the bytes replicates while the previous epoch runs, off the critical path.

## What was built

`experiments/cross-shard/order-first.patch` commits each batch as it arrives, and the epoch's entry then names batches
by number. It leaves out what ordering first would also need: undecided batches in checkpoints, and a new leader that
decides them. Both sides are at commit `f378c60`.

On three simulated machines (round trip 1.3–2 ms, fsync 1–2 ms, computing free), four shards, steady traffic in batches
of 500, seeds 11 and 12:

| Clients | Ask first, events/s | p50 / p99 ms | Order first, events/s | p50 / p99 ms |
|---|---|---|---|---|
| 1 | 30,500 | 16 / 18 | 25,800 | 19 / 21 |
| 16 | 305,000–307,000 | 26 / 29 | 225,000–242,000 | 31 / 46 |
| 48 | 850,000–861,000 | 26 / 30 | 697,000–726,000 | 31 / 45 |

Bytes sent were the same, and ordering first synced about a third more often with one client.

On three real processes over loopback (`./idgraph bench --tenants 1 --partitions 4 --people 150000 --events 3000000
--check sample`), run in turn on a machine with twice as many busy threads as cores:

| Seed | Ask first, events/s | per CPU-second | Order first, events/s | per CPU-second |
|---|---|---|---|---|
| 21 | 145,000 | 72,000 | 135,000 | 69,000 |
| 22 | 164,000 | 70,000 | 169,000 | 78,000 |
| 23 | 219,000 | 94,000 | 106,000 | 77,000 |

These differ by less than the machine's noise, and show only that neither costs much more CPU.

## Choice

Ask first. It saves a commit, 3 ms, on every request, and the epoch's own commit does not queue behind other syncs. It
also has less state: a batch is either in the log with all it needs, or nowhere.

The hoped-for edge did not appear. It would need links so slow that an epoch's bytes take longer than a round trip; we
did not test one.
